# Calls of a recursive STABLE function exhausted the heap

Found by an independent model tester.

**How it showed.** 100 sessions that summed a tree made the node exit.

**Cause.** Each level evaluated up to 64 rows at once, so the calls multiplied, and no account counted them.

**Fix.** Only one level is concurrent. All calls of a session share one account, which counts 8 kB for each, an estimate, and their computed arguments, variables and results.

**Cost.** Recursion below the first concurrent level is serial.

**Test.** `RoutineMemoryTest.concurrentCallsDoNotMultiplyWithTheirDepth` and `variablesOfAllLevelsShareOneLimit`.
