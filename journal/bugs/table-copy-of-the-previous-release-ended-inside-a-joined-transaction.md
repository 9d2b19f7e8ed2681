# A table's copy through 0.4.0 ended inside a joined transaction

**Found by** a model, from the code. No release has the bug.

**How it showed.** One of three nodes was upgraded, and served a PostgreSQL 15 subscriber's main slot. A node of 0.4.0 served the copy of a new table. While a row lock stalled a cascade, a transaction reused a delayed row's key and inserted into that table. The subscriber applied the insert twice, and logged a duplicate key.
Two earlier attempts showed nothing. Before the upgrade a key's update is a delete and an insert, which needs no join. And a copy ends before the join if a published commit directly precedes that.

**Cause.** Only this release [ends a copy before a joined transaction](table-copy-ended-inside-a-joined-transaction.md), but it joined transactions while older nodes still served slots.

**Fix.** No join begins at a transaction that was logged before cluster version 6. The same run then logged no error.

**Cost.** Those transactions keep the order of 0.4.0, in which a reused key precedes the children of its former row.

**Test.** `SlotUpgradeTest.transactionsAreNotJoined`.
