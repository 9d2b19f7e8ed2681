# Diverged histories shared a term

**Found by** an independent model tester (recovery).

**Symptom.** A node ran on a copy of its directory with one peer, and then on the original with the other. The first peer then halted at every start with "a transaction commits that is not prepared", and all partitions were unavailable.

**Cause.** Both histories elected a leader in the same next term. Their entries had equal ids, so neither the log comparison nor `DivergenceGuard` saw a conflict, and the replica applied the other history's commit.

**Fix.** After a group's first election, the low 28 bits of each term are random, so a term identifies its election. Raft needs only that terms increase. A follower also compares a resent committed entry with its cached payload.

**Failed attempt.** Skipping up to 1,023 terms, and only in the first campaign after a start, left one group in a thousand, and every failover among running replicas.

**Rejected.** Stopping only the replica whose command fails. The command may be half applied, and a checkpoint would record it as complete, also when the cause is a defect and not a rollback.
A hash of the history in each append is also probabilistic, and hashes every payload.

**Cost.** A term takes about five bytes instead of one or two, three times in an append. Of two simultaneous candidates, the one with the higher term can depose the other after its election. Neither effect was measured.

**Limit.** Two elections share a term with a probability of at most 2^-28. Nodes of 0.2.0 choose no random terms.

**Tests.** `DivergenceTest.twoFailoversFromOneTermLeadDifferentTerms` and `followerRefusesAnotherHistoryOfTheSameTerm` failed before the fix.
