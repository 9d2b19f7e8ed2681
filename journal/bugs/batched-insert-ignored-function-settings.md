# A batched INSERT ignored the settings of its trigger function

**Found by** an independent model tester of [the batches](../design/batched-audit-inserts.md), which caused it.

**Symptom.** With two rows, a function's `SET lock_timeout` did not end the wait of its audit row. A `SET LOCAL transaction_read_only` after the INSERT gave 25006.

**Cause.** A batch read the session's settings at its write, after the function had returned.

**Fix.** A batch keeps the lock settings of its rows, and each row checks the read-only mode. A `SET` statement first writes the batch, as `set_config` already did.

**Cost.** A trigger with a `SET` statement in its body takes its round trips for each row. A `SET` clause costs nothing.

**Tests.** `InsertBatchTest.batchHasTheLockTimeoutOfItsFunction` and `batchPrecedesALaterReadOnlyMode`.
