# A locking portal returned a row that its transaction had deleted

Found by an independent model tester (fixes of statements). It showed after a delete of the row's CASCADE parent, and after a
delete that followed DDL.

## Cause

A transaction's cascades were expanded before reads, but not before the lock requests of a resumed portal. DDL made the portal
lock and buffer all remaining rows.

## Fix

A resumed portal expands the cascades under the latest catalog before it locks or reads, and stays suspended across its block's
DDL. It gives 40001 if that DDL removed a table that it reads; PostgreSQL refuses such DDL.

Cost: the expansion, as for any read of the table.

## Test

`PortalTest.lockingPortalSkipsTheRowsOfItsBlocksLaterCascade` and `lockingPortalSkipsARowThatItsBlockDeletesAfterDdl`, which
failed before the fix.
