# A function that wrote its statement's table saw the earlier rows' referential actions

Found by an independent model tester. The form with `WHERE` was a regression since 0.4.0.

**How it showed.** `DELETE FROM members WHERE has_follower(id)` kept a member whose follower was an earlier row, if the function also updated `members`. PostgreSQL deletes both.

**Cause.** A nested write, lock or new reference needs its caller's rows in the buffer, so [`CallerWrites`](function-saw-the-actions-of-earlier-rows.md) cannot serve it. Buffering runs their actions.

**Fix.** The actions still run, but `EarlyActions` hides their changes from nested reads until the caller's last row. A nested write or lock of a changed row gets 0A000, and the statement has no effect, also if a handler catches that error.
A refusal for every nested statement that names a changed table was rejected: it would refuse a counter in a tree, and an audit table that references its subject.

**Cost.** The refusal includes some statements whose result was right, such as a nested delete of a row that the cascade deletes anyway.
A nested index scan of a table that the actions can change reads all its buffered rows. A DELETE of 1,000 rows with 5,000 children, with one such scan and one update for each row, took 2.0 and 2.5 s on a busy machine. The old code was not timed.

**Test.** `compatible/routines/early_actions.test`, `TriggerTest.deleteIgnoresItsCascadesBesideAFunctionThatWritesItsTable` and `nestedWriteOfARowThatAnEarlyActionChangedIsRefused`.
Of 1,200 random statements of this kind, 1,004 had PostgreSQL's result and rows, and 165 got 0A000. The other 31 succeeded where PostgreSQL gave 23503; in the cases examined, the function had updated a child of a deleted row.

The constraints and cascades of a nested statement still saw the actions, so [a later fix](nested-constraints-saw-early-actions.md) replaced this one.
