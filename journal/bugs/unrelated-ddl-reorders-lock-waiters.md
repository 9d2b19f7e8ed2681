# Unrelated DDL reordered lock waiters and restarted their timeouts

**Found by** an independent model tester of connectors.

**Symptom.** After a `CREATE TABLE`, six waiters for one row were served in another order, and frequent DDL kept `lock_timeout`
from expiring.

**Cause.** The new catalog version refused each waiter's next poll, so its statement began again.

**Fix.** Lock requests use the [`AttemptFence`](unrelated-ddl-starves-probe.md) too. A change of the locked table or of
privileges still restarts the wait.

**Cost.** None measured.

**Test.** `RowLockFaultTest.waitersKeepTheirOrderAndTimeoutDuringUnrelatedSchemaChanges`, which fails without the fix.
