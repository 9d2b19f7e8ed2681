# The source rows of a partly lost rewrite were unreadable

**Found by** a review of [the refusal of incomplete relations](adopted-catalog-lacked-its-backfill.md).

**Symptom.** One of four partitions lost a WAL end with `ADD PRIMARY KEY`. After the documented rename, 76 of 100 rows were readable in the simulator, although all were written before the lost end.

**Cause.** That partition lacked its copies, and the catalog no longer had the definition of its source rows. The other partitions had deleted their source rows.

**Fix.** The cluster image retains both definitions and the conversion of recent rewrites. The [repair](cascade-through-an-incomplete-key-leaves-orphans.md) repeats the lost ones in order, between the partitions that have lost them.
It omits and logs a row that violates the new definition, since a lost write had changed or deleted it. Cascade steps for such a table wait meanwhile.

**Failed attempt.** With the definitions in the metadata group's own state, 24 of 100 rows were readable if that log had lost the rewrite too.

**Rejected.** Copying into intact partitions too would bring back rows that they have deleted since.

**Limits.** A row that had moved from an intact partition into a damaged one has neither a source nor a copy. With a volatile primary key, a second conversion would duplicate the rows whose copies are intact.
A copy inside a block's own writes is not recorded. So the table still counts as incomplete.

**Cost.** Each image grows by up to 64 KiB, or by the definitions of one larger schema change. Four real nodes repaired three of twelve partitions, for three rewrites and two keys on tables of 10,000 rows, in 2.4 s.

**Tests.** `LostBackfillTest.sourceRowsOfAPartiallyLostRewriteAreReadable`, `sourceRowsOfARewriteThatTheMetadataLogHasLostTooAreReadable`, `repairRestoresNoRowThatAnIntactPartitionHasDeleted` and `repairRepeatsConsecutiveRewritesAndOmitsViolatingRows`.
`partiallyRewrittenTableIsReadableOnlyUnderAnotherName` expected 1 to 99 rows, and now expects all 100.
