# A SET NULL that violates a constraint depended on the isolation level

**Found by** an independent model tester who followed up other testers' leads.

**Symptom.** A background cascade nulled a row that violates a NOT VALID check, where PostgreSQL gives 23514. A NOT NULL, SET NULL
reference of a row that the same delete removes always refused it under READ COMMITTED, and never under REPEATABLE READ.

**Cause.** The probe treated such a reference as RESTRICT and knew no checks, while an expansion let the row's delete win. In
PostgreSQL the action that comes first decides.

**Fix.** Both use one order (`SetNullOrder`): by the depth of the parent, and then by the age of the foreign key. The probe also
reads the children on a SET NULL edge whose table has a NOT VALID check.

**Cost.** While a table has such a check, a delete above it needs a probe. Between two different parents of one depth PostgreSQL
follows the order of its rows, so it can decide otherwise.

**Test.** `set_null_that_violates_a_constraint.test`, which also runs on PostgreSQL and failed before the fix.
