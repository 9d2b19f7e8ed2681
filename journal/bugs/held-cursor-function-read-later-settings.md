# The functions of a held cursor read the session's later state

Found by an independent model tester.

**How it showed.** After the first 256 kB, a cursor WITH HOLD returned rows for the tenant setting and the `now()` of each FETCH.

**Cause.** Only the outer execution kept the inputs of its start.

**Fix.** A function's statements take their inputs and search path from the calling frame.

**Cost.** None.

**Test.** `NestedStatementTest.functionsOfAHeldCursorKeepTheSettingsOfItsDeclaration`.
