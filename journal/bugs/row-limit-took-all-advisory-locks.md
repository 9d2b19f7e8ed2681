# An Execute with a row limit took the advisory locks of unsent rows

**Found by** an independent model tester (clients and SQL).

**Symptom.** A queue worker that asked for one row of `... WHERE pg_try_advisory_lock(id)` held the locks of all 50 jobs.

**Cause.** Only row locks waited for the client's demand. Other queries ran until their buffer was full.

**Fix.** A query with advisory lock calls pauses at the row limit too. **Cost:** it pins its snapshot when it pauses.

**Unchanged.** `DECLARE` starts its query, as documented. Errors can still run ahead of a row limit. [Other calls](row-limit-made-calls-for-later-rows.md) were fixed later.

**Tests.** `PortalTest.rowLimitTakesOnlyTheAdvisoryLocksOfReturnedRows` and `resumedPortalTakesItsRemainingAdvisoryLocks` failed before the fix.
