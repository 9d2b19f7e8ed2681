# A domain's default called whichever function had the old name

**Found by** an independent model tester of schema changes.

**Symptom.** After `ALTER FUNCTION ... RENAME`, inserts gave 42883, and later stored the value of a new function with that name.

**Cause.** `RoutineDependents` searched only the defaults of columns. It also matched any word before a parenthesis, without its schema.

**Fix.** It searches [every stored text](../design/stored-texts.md) and each view's syntax tree for calls with the function's schema. The rename gives 0A000, as for a column's default.

**Test.** `StoredTextTest`.
