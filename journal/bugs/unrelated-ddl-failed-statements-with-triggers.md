# Unrelated DDL failed or starved statements with triggers

Found by an independent model tester.

**How it showed.** One CREATE TABLE gave a COPY 40001. Repeated DDL restarted an UPDATE until it failed after 60 s.

**Cause.** The caller was repeated whenever a nested statement had adopted a newer catalog version.

**Fix.** `NestedRuns` compares only the written and used tables. The caller's version is confirmed before its first nested statement, so that its later checks may pass newer ones. As in any statement, its own reads can still repeat it twice before it takes a global snapshot.

**Cost.** A statement whose BEFORE trigger runs a statement before any read has one more round trip.

**Test.** The three tests of unrelated schema changes in `NestedStatementTest`, and `RandomRoutineTest`.
