# pgjdbc 42.7.15 could not bind an enum or an interval object

**Found by** an independent model tester (clients).

**Symptom.** `setObject` with a `PGInterval` or an enum's `PGobject` gave 0A000.

**Cause.** This driver version calls `pg_is_other_temp_schema` when it looks up a type by name, and KinDB lacked the function.

**Fix.** The function exists and is false, since there are no temporary schemas. It costs nothing.

**Test.** `sql/compatible/rare_forms.test` calls it, and failed before the fix.
