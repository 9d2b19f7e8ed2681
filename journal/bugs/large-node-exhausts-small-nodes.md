# A transaction through a large node ended the smaller ones

**Found by** an independent model tester (operations).

**Symptom.** An `INSERT` of 100 MB through a 3 GB node ended both replicas of 512 MB.

**Cause.** Only the budget of the receiving node limited a transaction.

**Fix.** It must also fit the share of the member with the least memory.

**Cost.** The smallest member limits every transaction, also while it is down. Members state their budgets from cluster version 4 on, so the limit does not apply during the upgrade.

**Tests.** `TransactionMemoryTest.transactionMustFitTheSmallestNode` failed before the fix.
