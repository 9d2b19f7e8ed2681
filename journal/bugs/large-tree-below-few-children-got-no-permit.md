# A large tree below few children got no permit

**Found by** the model that wrote [the permits](concurrent-large-deletes-were-all-admitted.md), as a limit of that fix.

**Symptom.** Three workspaces, each with one project of 34,000 tasks, were deleted at once on a cluster with two permits.

**Cause.** An estimate cost a refused commit, so a delete with fewer than 64 children got none.

**Fix.** The vote now waits for the estimate, and every delete whose children may have children gets one. The sample has 128 ranges instead of 16, and 64 levels instead of 8.
A cascade that was read entirely and is small no longer counts as presumably large on its loop. The first leader of partition 1 grants permits without its wait of 3 s.

**Cost.** One round of reads for each level before such a delete commits. During an outage that takes 1.5 s or more, also with `cascade_wait = 0`.
Small deletes pay too, since only those reads show that they are small. In `PacketCountTest`, a project's delete went from 6 round trips and 25 calls to 7 and 32, and a workspace's from 8 and 104 to 10 and 130. Its budgets were raised accordingly.

**Still open.** The sample can miss one large branch among more than 128 rows, and the estimate skips deeper levels, references to a descendant's UNIQUE key and unavailable partitions.
An exact count would hold up to 32,768 keys for each concurrent delete. `CascadePermitTest.largeBranchesAmongManySmallOnesRunTwoAtATime` is expected to fail.

**Test.** `CascadePermitTest.largeTreesBelowOneChildRunTwoAtATime`.
