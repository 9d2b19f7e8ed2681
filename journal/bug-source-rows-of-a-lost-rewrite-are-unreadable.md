# The source rows of a partly lost rewrite are unreadable

**Found by** a review of [the refusal of incomplete relations](bug-adopted-catalog-lacked-its-backfill.md). **Open.**

**Symptom.** One of four partitions loses a WAL end with `ADD PRIMARY KEY`. After the documented rename, 76 of 100 rows are readable in the simulator, although all were written before the lost end.

**Cause.** That partition lacks its copies, and the catalog no longer has the definition of its source rows. The other partitions have deleted their source rows.

**No fix was attempted.** One has to keep the former definition and repeat the copy. If the rewrite changes the partition key, even that cannot restore the rows that moved into the damaged partition: neither their source nor their copy exists.

**Test.** `LostBackfillTest.sourceRowsOfAPartiallyLostRewriteAreReadable` is expected to fail.
