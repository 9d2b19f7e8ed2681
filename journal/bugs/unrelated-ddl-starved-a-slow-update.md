# Unrelated DDL starved a slow UPDATE

**Found by** an independent model tester of waiting statements, as a stall of a join with 4,000 duplicate keys.

**Symptom.** An `UPDATE` whose reads took longer than the interval between unrelated schema changes ran until its `statement_timeout`.

**Cause.** Its reads outlasted those changes. Its first lock request and its commit each had a fence of their own, which no partition
had confirmed yet. So a newer catalog version repeated the whole statement.

**Fix.** A read that has confirmed the attempt's catalog version also confirms both fences. They then pass the versions that
change none of the statement's locked or written tables, their relatives, or any privilege.

**Second cause.** A waiter that one related change had repeated still starved, and so did a statement under REPEATABLE READ. They read
a pinned snapshot, whose reads confirm no version. On three processes, an `UPDATE` of 0.6 s reached its timeout of 25 s.
Such a repeated attempt now confirms its version before it reads.

**Cost.** One request for each such attempt.

**Test.** `WaiterSnapshotTest.slowUpdateOutlastsFrequentUnrelatedSchemaChanges` and
`slowUpdateAtAPinnedSnapshotOutlastsFrequentSchemaChanges` failed before their fixes.
