# A generated OID stopped the restore of a dump

**Found by** the model developer of [the restore of corrected expressions](released-dump-needed-an-edit.md), who left an expected failure.

**Symptom.** 0.4.0 stored 4294967295 in `code oid GENERATED ALWAYS AS (n::oid) STORED` for a `bigint` of -1. Its dump stopped with 22003, and so did a new dump of the upgraded store.

**Cause.** A dump omits generated values, and that cast now raises an error, as in PostgreSQL.

**Fix.** If a generated column gives 22003 in a session that loads a dump, it is computed again with the wrap-around that [the indexes of 0.4.0](released-index-lost-entries-of-negative-oids.md) keep.
So the restore gives the same rows and definition as an upgrade in place, and later writes of a negative value get 22003. The other corrected error, of `to_date`, cannot occur here, because that function is not immutable.

**Rejected.** Editing the expression in the restore needs a parser, and changes the schema. Writing the values into new dumps does not help the existing ones.

**Cost.** None for a row whose expression succeeds. A script of `pg_dump` lacks `SET kindb.copy_oversized_rows = on`, and needs that line for such rows.

**Tests.** `ReleasedDumpTest.restoresARowWhoseGeneratedColumnNowRaisesAnError` and `refusesAGeneratedOidThatNoDumpHas`.
