# A recheck evaluates NOT EXISTS again

**Found by** a comparison with PostgreSQL that an independent model tester of waiting statements wrote.

**Symptom.** A waiting `DELETE ... WHERE NOT EXISTS (...)` skips a row that the holder has changed so that the subquery finds a match.
PostgreSQL 15 deletes it, under a hash, merge or nested-loop anti-join.

**Cause.** KinDB evaluates the whole condition again on the newest version of the row. PostgreSQL's recheck of an anti-join does not search
the subquery's table again.

**Decision.** KinDB keeps its behaviour, and the manual lists the difference. The manual of 0.2.0 promises that a waiter evaluates its conditions
again on the newest version. PostgreSQL's result would break that promise: it deletes a row that no longer passes the condition, with its descendants.

**Test.** `RowLockRecheckTest.deleteSkipsAChangedRowThatFailsItsAntiJoin` replaces a test that expected PostgreSQL's result.
