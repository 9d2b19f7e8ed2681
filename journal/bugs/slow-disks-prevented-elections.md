# With slow disks, a connected majority elected no leader

**Found by** an independent model tester (core).

**Symptom.** With syncs of 1.5 s and one of three nodes killed, statements got 40001 for the whole 90 s.

**Cause.** A vote takes two syncs in series, and the election timeout stops growing below that. The candidate and its voter each began a new term before the vote arrived.

**Fix.** While its vote waits for the disk, a replica stops its election timer and ignores pre-votes. A candidate counts the votes of its term after its timeout too. Neither depends on the duration of a sync.
On real processes the first UPDATE then succeeded after 24 s with syncs of 1.5 s, and after 50 s with syncs of 3 s (one run each).

**Failed attempt.** The first version never told a candidate outside the latest voters that its vote was synced, so its timer stayed stopped. `RandomFaultTest` found that at seed 22.

**Rejected, not built.** A timeout that grows without a limit would also delay elections after lost messages.

**Cost.** None measured.

**Tests.** `RaftGroupTest.candidateWinsHoweverLongTheSyncsTake` and `voterStartsAndSupportsNoCampaignUntilItsVoteIsSynced`.
