# A relation that a regclass constant named could be dropped

**Found by** a model, while it made [such constants follow renames](regclass-default-missed-a-rename.md).

**Symptom.** `DROP TABLE tasks` succeeded beside the default `'tasks'::regclass::text`, where PostgreSQL gives 2BP01. Each `INSERT` that used the default then gave 42P01.

**Cause.** Only foreign keys and calls of `nextval` counted as dependencies.

**Fix.** Every drop compares the relations before and after it, so owned indexes and sequences count too. A default or check that names a missing one fails the statement, or is dropped under `CASCADE`.

**Cost.** A constant that 0.2.0 stored without a schema names no fixed relation, and prevents no drop.

**Test.** `RegclassDefaultTest.preventsTheDropOfItsRelation` and `dropCascadesToDefaultsAndChecks`.
