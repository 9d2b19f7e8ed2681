# A lateral subquery locked rows that nobody read

**Found by** an independent model tester of portals. Reading the join showed the same mistake under `LIMIT`.

**Symptom.** `FROM queues, LATERAL (... FOR UPDATE SKIP LOCKED LIMIT 1) j LIMIT 1`, or a portal with a row limit, locked a row for every queue. Another session's `SKIP LOCKED` then omitted those rows.

**Cause.** A join ran its lateral input on demand only if that had calls. Locking clauses did not count.

**Fix.** `LateralInput` has the input's `Effects`. If the consumer may stop early, the join opens one left row at a time, and its input locks one row at a time.

**Cost.** Such a query takes a round trip for each locked row. One without a limit is unchanged.

**Also fixed.** Under a portal's row limit, `DISTINCT` makes all `nextval` calls first. `right(text, -2147483648)` returns the whole text, as in PostgreSQL 15.

**Test.** `PortalTest.limitEndsTheLocksOfALateralSubquery`, `lateralSubqueryLocksOnlyTheFetchedRows` and `rowLimitDrawsAllSequenceValuesBelowDistinct`.
