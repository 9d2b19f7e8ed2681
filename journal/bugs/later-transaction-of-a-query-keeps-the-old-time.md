# `COMMIT; BEGIN` kept the old transaction's `now()`

**Found by** an independent model tester of clients.

**Symptom.** A client that ended each batch with the query `COMMIT; BEGIN` stored the first batch's time in all rows, and `run_at <= now()` missed due rows.
`pg_current_xact_id()` stayed the same too.

**Cause.** A transaction's time was set only if no block was open when a message arrived.

**Fix.** It is also set before each later statement of a query that finds no block open. As in PostgreSQL it is the query's time, here plus a microsecond
for each earlier transaction, from which the transaction's id derives.

**Test.** `transaction_times.test`.
