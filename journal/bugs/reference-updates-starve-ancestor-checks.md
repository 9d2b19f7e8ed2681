# Updates of a foreign-key column starved the writes below that row

**Found by** an independent model tester of recorded histories.

**Symptom.** While one client reassigned a task, new blocking references to it and moves below it took many seconds, or got 40001
after 30 s.

**Cause.** The ancestor check, and the confirmation of a violation, required each row's key stamp to stay the same during the
walk. That stamp also changes with references that no walk follows.

**Fix.** They compare only the stamps of the columns that they depend on: CASCADE references, referenced UNIQUE keys, and the
columns of the violation itself. A commit condition names those columns.

**Cost.** Format version 4; under version 3 a commit still compares the key stamp. The leader decodes each ancestor's row.

**Test.** `ReferenceUpdateContentionTest`. Its insert, move and duplicate failed before the fix.
