# Pipelined INSERTs shared one `statement_timestamp()`

**Found by** an independent model tester of clients.

**Symptom.** The rows of a driver's batch tied in `ORDER BY created_at`, so a keyset page skipped them. Django's `Now()` is that function.

**Cause.** `InsertGroup` runs up to 256 executions in one operation, and only an operation started a statement.

**Fix.** Each execution starts one, at least a microsecond after the last. The group stays one round trip.

**Test.** `InsertGroupTest.eachExecutionHasItsOwnStatementTime`.
