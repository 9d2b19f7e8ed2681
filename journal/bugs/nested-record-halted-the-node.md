# A record nested in itself halted the node

Found by an independent model tester.

**How it showed.** A DO loop ended the process with a StackOverflowError.

**Cause.** A record's type was built without the limit on row values.

**Fix.** `RowValues.createRowType` applies the limit to both, and gives 54001.

**Cost.** None.

**Test.** `RoutineMemoryTest.recordCannotNestWithoutLimit`.
