# A batch of audit rows reported a later row's violation

**Found by** an independent model tester of [the batches](../design/batched-audit-inserts.md), which caused it.

**Symptom.** The first audit row had a duplicate key, and the second failed a CHECK. The caller's `EXCEPTION WHEN check_violation` ran and committed, where PostgreSQL fails with 23505. The manual listed the other error as a harmless difference.

**Cause.** An INSERT validates all its rows before it checks a key.

**Fix.** After a violation, `InsertBatch` returns to a savepoint and inserts the rows separately, up to the first error.

**Cost.** A failing batch takes up to 1,024 further inserts. They draw new sequence values, so a violation that depends on such a value can still yield to a later row's.

**Test.** `trigger_insert_batches.test`.
