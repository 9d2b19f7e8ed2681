# A waiting statement acted on the row that took the awaited key

**Found by** an independent model tester who reviewed the journal and the documented differences.

**Symptom.** One block deletes a parent, inserts its key again and adds a child. A `DELETE` that waited for the old parent removed
the new one and its child. PostgreSQL deletes nothing.

**Cause.** It was deliberate: the result equals a serial order, and the simulator's model rejected PostgreSQL's ([row
locks](../design/row-locks.md)). A search by a UNIQUE key, a join and a subquery ran again at a new snapshot, with the same effect.

**Fix.** `TransactionLocks` reports a row with another creation stamp as absent, and releases its lock. The statement runs again
only if the awaited row may have got a new primary key. For that, a commit's lock mode now tells how the old row left its key.
This also showed that an exchange of primary keys did not wait for `FOR KEY SHARE`. The model lets a write take effect between a
transaction's delete and insert of its row.

A first version also skipped a row that had been renumbered and given its key back, as another model tester found. A primary-key
update now keeps 24 bits of the creation stamp, by which the waiter recognizes its row.

That tester also showed that DDL just before the holder's commit ran the waiter again. A lookup by primary key now remembers its row
across attempts. Other statements [remember their targets](repeated-waiter-acts-on-inserted-rows.md).

**Cost.** `UPDATE ... WHERE id = 1` can report no row although every committed state had one, as in PostgreSQL. Until format
version 4 is active, a statement
still runs again when its row's primary key has passed to
another row, because an older leader does not report moves with a granted lock.

**Test.** `RowLockRecheckTest.waiterSkipsTheRowThatTookTheKeyOfADeletedRow` and `exchangeOfPrimaryKeysWaitsForAKeyShareLock`; both
failed before the fix.
