# A serial column that becomes an identity no longer owns its old sequence (open)

**Found by** an independent model tester (operator's tools).

**Symptom.** After `DROP DEFAULT` and `ADD GENERATED ... AS IDENTITY`, a dump has the old sequence without `OWNED BY`.

**Cause.** A column stores one `sequenceId`, which the identity replaces. `pg_depend` and the dump follow the catalog.

**No fix was tried.** A second owned sequence needs a change of the catalog's stored format.

**Test.** `SessionCompatibilityTest.serialColumnOwnsItsSequenceAfterBecomingAnIdentity` is expected to fail.
