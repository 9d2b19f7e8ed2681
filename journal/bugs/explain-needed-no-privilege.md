# A read-only role could explain a write

- **Found by:** A model that read the privilege checks.
- **Symptom:** `EXPLAIN DELETE` showed its plan. PostgreSQL gives 42501. Nothing was written.
- **Cause:** Only `EXPLAIN ANALYZE` counted as a write.
- **Fix:** `EXPLAIN` of a statement that writes or locks needs the privilege. As in PostgreSQL, a read-only transaction allows it.
- **Unchanged:** Any role can set `log_min_duration_statement`, unlike in PostgreSQL. The manual of 0.2.0 offers it to every connection.
- **Test:** `RoleTest.readOnlyRoleCannotWriteOrLiftItsRestriction` failed before the fix.
