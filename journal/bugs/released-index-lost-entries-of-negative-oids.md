# An index of 0.4.0 lost the entries of negative OIDs

**Found by** a model developer, from an independent model tester's lead that a cascade could stall.

**Symptom.** No cascade stalled. But with an index on `(p, (x::oid::bigint))` and a negative `x`, `WHERE p IS NULL` missed the rows that SET NULL had changed after the upgrade, and `kindb check` did not report them. An undo skipped such rows.

**Cause.** The cast now raises an error, and a row whose expression fails has no entry.

**Fix.** An index from before cluster version 6 computes its entries with the wrap-around of 0.4.0, also after a rename. So both releases agree in a half-upgraded cluster.
A rebuild was rejected: it would fail on exactly these rows, and could start only after the upgrade.

**Cost.** Such an index accepts new rows that PostgreSQL's would refuse.

**Test.** `DefinitionUpgradeTest.releasedIndexKeepsTheEntryOfANegativeOidEvenAfterARename`.
