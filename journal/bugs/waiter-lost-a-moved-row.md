# A lock could not follow its row to a new primary key

**Found by** independent model testers of recorded histories and of the fixes of statements.

**Symptom.** After another session had updated the primary key of a row, a suspended locking portal got 40001. So did a waiting
`UPDATE` or `DELETE` with a subquery.

**Cause.** Nothing led from the old key to the new one. The statement had to search for the row at a new snapshot, where only 24
bits of its creation stamp told it from an inserted row. A portal cannot search again.

**Fix.** The commit's condition on the old key carries a `RowMove`: the new key, and the whole creation stamps before and after.
The leader keeps it with its recent writes, and reports it with each lock of that key. `BodyLocks` then locks the new key, and the
statement evaluates its conditions on that version.

**Cost.** Two fields of format version 4 in messages, and a key in the leader's memory for each moved row, for 5 s. The time was
not measured. A move is not replicated or stored, since nothing would tell when to delete it. A statement that needs a forgotten
one [searches as before](repeated-waiter-acts-on-inserted-rows.md), and a portal gets 40001
(`PortalTest.lockingPortalFollowsAKeyUpdateThatItsLeaderHasForgotten`, which is expected to fail).

**Test.** `RowLockRecheckTest.waiterWithASubqueryNeedsNoRetryAfterAKeyUpdate` and
`PortalTest.lockingPortalFollowsAnUpdateOfThePrimaryKey` failed before the fix.
`WaiterSnapshotTest.waiterEvaluatesItsConditionOnTheMovedRow` covers chains and exchanges of keys.
