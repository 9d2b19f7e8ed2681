# A rule of the interleaving comparison assumed an ON UPDATE action

Found by `kindb bench interleavings`, seed 1103. Under REPEATABLE READ, a transaction changes a parent's key after another has deleted its
children. PostgreSQL gives 40001, because its foreign-key check tries to lock children that only its snapshot has. KinDB checks the newest
references, finds none, and succeeds. No row dangles and no update is lost; [the manual](../../docs/transactions.md#differences-from-postgresql) lists the difference.

`CHECK_OF_NEWEST_ROWS` did not excuse it. The rule excludes a key change that may write the other transaction's rows, and it assumed that of every
table with an ON DELETE action. The SET NULL tables have no ON UPDATE action, so the rule now treats their key changes like those of NO ACTION.
The rule also took a third session's `INSERT ... ON CONFLICT DO NOTHING` for a write of the parent, although that never changes an existing row.
That exemption now needs both steps to write one table: an independent model tester (entries and operators) showed that it excused a cascading key change over a newly inserted child
(`cascadingKeyChangeMayNotPassAChildInsertedWithDoNothing`).
Its experiment on PostgreSQL is unchanged, and so is the database.

Seed 722284 shows the same with a cascading DELETE, which waits for a child's delete and then succeeds. PostgreSQL gives 40001 only because it has waited: it succeeds
too if the DELETE arrives just after that commit. The new rule `DELETED_CHILD` requires that experiment, under REPEATABLE READ, so it excuses no cascade over an updated child.

Tests: `WaitClassifierTest.keyChangeMayPassAfterDeletedChildren`, which failed before, and `cascadeMayPassADeletedChildButNotAnUpdatedOne`.

## A replaced parent

In seeds 722887 and 725202, a READ COMMITTED insert of a child waits for a transaction that deletes the parent and inserts its key again. PostgreSQL reports that the key is
not present, although every committed state has it, and accepts the insert if it arrives just after that commit. KinDB locks the key and accepts it. On real nodes, the old
parent's cascade left the new child alone. Giving PostgreSQL's error would need a read of each parent before its lock, so it was not attempted. `REPLACED_PARENT` requires
the experiment; `waitingReferenceMayPassOnlyIfItsParentIsInsertedAgain` shows that it excuses no dangling row.
The rule first applied after any delete of a parent, and so excused a statement that skipped its row (`waitingReferenceMayNotSkipItsRowAfterAPlainDelete`).
It now also requires a later insert of a parent, READ COMMITTED, and a written row.
