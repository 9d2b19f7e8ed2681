# A waiting DELETE in a function removed new rows

Found by an independent model tester.

**How it showed.** After any DDL, it deleted rows that were inserted during its lock wait.

**Cause.** The nested DELETE kept its targets, but the newer catalog version repeated its caller.

**Fix.** Unrelated DDL repeats nothing. After related DDL or a deadlock, a caller whose nested write has selected targets and waited gets an error.

**Cost.** That 40001. Writes by primary key are exempt, so that a contended counter trigger still survives a migration.

**Test.** `NestedStatementTest.waitingDeleteInAFunctionKeepsItsTargets`.
