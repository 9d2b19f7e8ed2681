# A COPY with a writing trigger failed after a wait or unrelated DDL

**Found by** an independent model tester of triggers.

**Symptom.** With an audit trigger, a COPY got 40001 after it waited for a UNIQUE value that an UPDATE freed, or beside `CREATE SCHEMA`. So it did with an AFTER trigger, and beside new types, roles, grants and databases.

**Cause.** A check that meets a locked holder fails its attempt, and the statement repeats its checks after the wait. That undid the triggers' writes, so the body had to run again, which a COPY cannot.
`CheckedCatalog` counted every schema, type, role and database as part of what a statement depends on.

**Fix.** An attempt that cannot run again and only inserts repeats its checks in place, in `StatementNesting`. A running body compares no roles, schemas or databases, and only the types that a function names. A commit still compares all.

**Wrong guess.** Keeping the nested changes in `StatementRun` would have covered only BEFORE triggers: with an AFTER trigger the checks run inside the body.

**Cost.** None measured. A change of a publication, or of a table or type that the triggers use, still gives a COPY 40001.

**Test.** `CopyTriggerTest`.
