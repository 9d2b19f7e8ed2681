# `pg_type` lacked `record[]` and `trigger`

**Found by** an independent model tester of drivers.

**Symptom.** asyncpg could not read `array_agg(t)`, and a join of `pg_proc` with `pg_type` omitted trigger functions.

**Cause.** `pg_type` listed only the types that a statement can declare.

**Fix.** `PseudoType` adds both to `pg_type`, `format_type` and `regtype`. They remain no types of values, so no cast or column gains them.

**Test.** `object_references.test`.
