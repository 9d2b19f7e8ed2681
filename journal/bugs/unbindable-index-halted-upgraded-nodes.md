# An index that no longer binds halted every upgraded node

**Found by** an independent model tester (fixes of upgrades).

**Symptom.** An index of 0.2.0 with `WHERE int_column IN ('1.5', numeric_column)` halted each upgraded node at every start. No release had this bug.

**Cause.** The test for changed expressions bound only the operands of IN, so it called this index unchanged. Binding the whole predicate then failed in a timer of the index rebuilder.

**Fix.** That test first binds each whole expression, and any failure makes the index outdated. This costs one more binding for each old index.

**Test.** `ChangedExpressionsTest.predicateThatNoLongerBindsIsAffected` failed before the fix.
