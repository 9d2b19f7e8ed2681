# Sequence functions read an oid as a name

**Found by** an independent model tester (clients and SQL).

**Symptom.** `SELECT setval(oid, 100) FROM pg_class ...` gave 42P01.

**Cause and fix.** Only a `regclass` argument was converted to its relation's name. An `oid` or integer is now cast to `regclass` first.

**Test.** `sequence_oids.test`, which also runs on PostgreSQL and failed before the fix.
