# Two kinds of changed index were not rebuilt

**Found by** an independent model tester (fixes of upgrades).

**Symptom.** After the upgrade, indexes on `document[' 1']` and on `label ~ 'a{01}'` disagreed with their rows. No release had this bug.

**Cause.** The list of changed forms was taken from a diff. It missed that a `jsonb` subscript is a path, and that RE2/J read a count with a leading zero as text.

**Fix.** `ChangedExpressions` lists both, at the cost of their rebuilds.

**Test.** `OutdatedIndexTest.rebuildsExactlyTheIndexesWithChangedExpressions` failed with these two keys before the fix.
