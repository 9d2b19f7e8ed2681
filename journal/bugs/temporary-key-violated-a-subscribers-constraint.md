# A temporary key violated a subscriber's constraint

**Found by** an independent model tester. One statement swapped two unique NOT NULL references, and a subscriber that enforced the foreign key stopped with 23503. Release 0.4.0 sent a delete and an insert.

**Cause.** The temporary key was a random value. Nothing checked that it had a parent, or that no stored row had it.

**Fix.** `TemporaryRows` takes a reference from the first 256 rows of the parent table, and reads each new key of the temporary row. Both become conditions of the commit. If no value passes, the commit gets 0A000.

**Cost.** A swap in a published table needs a round of reads for each value that it tries. A swap of unique NOT NULL references without a free parent is refused, unless the foreign key is `INITIALLY DEFERRED`.

**Tests.** `StreamEventTest.temporaryKeyOfAForeignKeyColumnHasAParent`, `exchangeOfReferencesWithoutAFreeParentNeedsADeferredForeignKey` and `temporaryKeyDiffersFromEveryStoredKey`.
