# Diverged histories shared a term

**Found by** an independent model tester (recovery).

**Symptom.** A node ran on a copy of its directory with one peer, and then on the original with the other. The first peer then halted at every start with "a transaction commits that is not prepared", and all partitions were unavailable.

**Cause.** Both histories elected a leader in the same next term. Their entries had equal ids, so neither the log comparison nor `DivergenceGuard` saw a conflict, and the replica applied the other history's commit.

**Fix.** A reopened replica that campaigns before it has known a leader skips a random number of terms below 1,024. Raft needs only that terms increase. Failovers and transfers among running replicas are unchanged.

**Rejected.** Stopping only the replica whose command fails. The command may be half applied, and a checkpoint would record it as complete, also when the cause is a defect and not a rollback.

**Cost.** Terms are larger numbers. The effect on message sizes was not measured.

**Still open.** The histories share a term by chance, about once in a thousand groups, or if both candidates have known a leader since their start. Detecting that needs a hash of the history in each append and checkpoint.

**Tests.** `DivergenceTest.twoStartsFromOneStoreLeadDifferentTerms` failed before the fix, and `followerRefusesAnotherHistoryOfTheSameTerm` is expected to fail.
