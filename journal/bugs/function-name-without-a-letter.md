# The analysis missed a function whose name has no letter

Found by an independent model tester.

**How it showed.** `DELETE ... WHERE has_duplicate(id)` removed every copy if that function read the table only through a function named `_1`.

**Cause.** `RoutineText` took every token without a letter for an operator.

**Fix.** It omits only tokens that consist of punctuation other than `_`.

**Cost.** None.

**Test.** The end of `compatible/routines/caller_writes.test`.
