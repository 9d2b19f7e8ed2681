# A slow body never confirmed its catalog version

Found by `RandomRoutineTest`, once an independent model tester had removed the pause between its schema changes: 7 of 56 seeds failed.

**How it showed.** Beside back-to-back unrelated DDL, a deferred trigger or an `INSERT ... SELECT` whose function took 3 ms for each row got 40001.

**Cause.** Such a body sends no request, so its version was confirmed only after it. By then the version was closed, in every attempt.

**Fix.** After two such attempts, `StatementRun` confirms the version before the body. A confirmed attempt passes unrelated changes.

**Cost.** One round trip, from the third attempt.

**Test.** `RandomRoutineTest`, seeds 27, 5025 and 5039.
