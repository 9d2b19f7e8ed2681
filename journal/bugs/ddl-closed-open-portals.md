# DDL closed its transaction's portals

Found by an independent model tester (clients, and recorded histories). A migration that iterated with a fetch size and created a
table for each row got 34000. So did a locking portal after `ROLLBACK TO` a savepoint that followed its Bind.

## Cause

DDL closed all portals. A locking portal took all locks at its first Execute, so it could not outlast their rollback.

## Fix

DDL reads the unsent rows of portals into memory, with the code that cursors use. A locking portal now locks at each Execute.

Cost: the memory for those rows.

## Test

`PortalTest.suspendedPortalOutlastsDdlOfItsBlock` and `lockingPortalOutlastsARollbackToASavepointAfterItsBind`, which gave 34000
before the fix.
