# A lateral subquery had effects for unread rows

**Found by** an independent model tester (entries and operators).

**Symptom.** A lateral `nextval` drew values for rows beyond the query's `LIMIT`. A portal over `LATERAL (... FOR UPDATE)` locks rows that it has not returned.

**Cause.** A lateral join opens its right side for 64 rows at once.

**Fix.** Under a limit, a lateral item that has calls runs one row at a time. **Cost:** one request for each such call.

**Open.** The portal; no fix was attempted. A serial join alone would be unsafe: one left row can lock several rows, and `ROLLBACK TO` would then release the unsent ones without today's 0A000.

**Test.** `sequence_call_order.test` failed before the fix. `PortalTest.lateralSubqueryLocksOnlyTheFetchedRows` is expected to fail.
