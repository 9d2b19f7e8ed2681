# A trigger caused early constraint checks

Found by an independent model tester.

**How it showed.** A valid UPDATE got 23505 from a deferrable key, and an INSERT got 23503 although its trigger named only another table.

**Cause.** Every EXCEPTION block, and every nested statement with a reading function, buffered and checked all earlier rows.

**Fix.** The analysis lists the tables that a function can reach, and only those cause the buffering. Deferrable keys are checked at the statement's end. For foreign keys, see `function-saw-the-actions-of-earlier-rows.md`.

**Cost.** One more check for a statement with such a key.

**Test.** `routines/early_checks.test`.
