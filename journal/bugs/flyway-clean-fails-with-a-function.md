# Flyway's `clean` failed if the schema had a function

**Found by** an independent model tester of drivers.

**Symptom.** Flyway sent `DROP FUNCTION "touch"(null)`, which gives 42601.

**Cause.** `oidvectortypes` was a constant NULL.

**Fix.** It formats its types. The other constant functions describe comments and partitions, which cannot exist. Of the constant columns,
`pg_tables.hastriggers` was wrong too.

**Test.** `object_references.test`.
