# LOCK TABLE, copy and drop replaced an inserted value with the default

Found by an independent model tester (schema changes).

## How it showed

A transaction inserted `amount = 77` and stayed open. A migration locked the table, copied `amount` to a new column, dropped it and renamed the copy. The insert then committed, with `amount = 0`.

## Cause

Buffered writes are invisible to a migration, and `LOCK TABLE` does not wait for them. They relied on a mark in the catalog, which a block set only for a table that it had not locked.

## Fix

Each table has an *epoch* in the catalog (`CopyMark`). A block raises it for every table that it has read and that is locked at its commit, by `LOCK TABLE`, a rewrite or the check for concurrent writes. `SchemaAdoption` fails a transaction with 40001 if a table that it has written has a new epoch, whatever columns it wrote.

## Alternatives

Waiting for the open transactions, as PostgreSQL does, would let one idle session stop a table's writers and all DDL. It was not built.

A second tester found four faults in the first version, each of which now has a test. A buffered delete ignored the epochs of the tables that its cascade reaches. The epoch also rose for an additive block that widened a column, and for a table whose DDL was rolled back. And the shared epoch of version 3 failed the writers of every table.

## Cost

Open transactions that wrote such a table get 40001, even if their columns were not copied. The epochs are a field of cluster version 4. Until that is active all tables share one epoch, which at first counted only for a table whose definition had changed too. So `LOCK TABLE` without DDL let an open transaction commit after the block. It now counts for the tables that the node has seen locked (`TableLockHistory`), and for all tables on a node that has skipped a catalog version. Sessions on nodes of the earlier release keep its behavior.

## Test

`MigrationLockTest.insertThatIsBufferedAtTheLockFailsIfTheTableIsRead` and `bufferedInsertDoesNotGetTheDefaultOfAReplacedColumn`. `MigrationDuringUpgradeTest` covers cluster version 3.
