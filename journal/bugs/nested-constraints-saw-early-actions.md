# The constraints of a nested statement saw its caller's referential actions

Found by an independent model tester.

**How it showed.** A DELETE of several rows called a function that wrote the same table, and inserted a reference to a child of an earlier row. It gave 23503, where PostgreSQL deletes the new row too.
A nested insert could take a unique key that the cascade had freed, a nested write of such a child gave 0A000, and an inserted child could not precede its parent.

**Cause.** A nested write needs its caller's rows in the buffer, and buffering ran their actions and checks. [Hiding the actions from reads](function-that-writes-its-table-saw-early-actions.md) left everything else.

**Fix.** `EarlyWrites` buffers the rows alone. Their foreign keys act and are checked with the statement's last writes. That replaces `EarlyActions`, its refusal, and the separate check of deferrable keys.

| Question | Rejected | Chosen |
|---|---|---|
| The commit verifies each foreign key after every statement number | One number for the caller and its nested statements. It would merge their stream events, and lose the order that exempts a RESTRICT reference | Each early number maps to the last one. A parent's key is released, and a child's reference begins, at that number |
| An early delete | Expanding it always. A large cascade would get 54000 because of a counter or an audit row | A removal first, and its tombstone at the end, unless another row has taken one of its keys |

The first comparison with PostgreSQL showed two rules that only matter while a parent is missing. An update of a row that the transaction has written checks all its references, and a new primary key of a committed row checks none that it keeps. `ReferenceCheck` now follows both.

**Cost.** An early delete with a tombstone counts twice toward the transaction's rows. A nested update of a child table now buffers its caller's rows.

**Test.** `compatible/routines/early_actions.test`, `TriggerTest.nestedInsertReferencesARowThatTheCallersCascadeDeletes`, `nestedWriteFindsTheChildrenOfAnEarlierRow` and `earlyDeletesKeepTheirTombstones`.
Of 2,000 random statements of this kind, with random foreign keys, 1,991 had PostgreSQL's result and rows. The seven others that were examined delete both parents of a row with one CASCADE and one blocking key, where the result is a [documented difference](../../docs/sql.md#differences-from-postgresql).
