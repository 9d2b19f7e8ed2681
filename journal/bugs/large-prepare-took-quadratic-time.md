# A large delete in one partition took quadratic time

**Found by** a model developer, in the profile of a co-located cascade.

**Symptom.** One event loop evaluated a commit of 500,000 deleted rows for 48 s.

**Cause.** After each 1,024 conditions, `CommitMemory` and `TreeRowDeleter` both searched all writes for a tree delete. That was 35 s of the samples.

**Fix.** `EvaluationProgress` decides that once, and a large evaluation [takes several turns](../design/huge-transactions.md).

**Cost.** None.

**Test.** None measures it, since tests measure no time. `HugeCommitTest` covers the sliced evaluation.
