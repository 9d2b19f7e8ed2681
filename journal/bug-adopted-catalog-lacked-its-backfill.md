# An adopted catalog lacked its backfill

**Found by** an independent model tester (recovery).

**Symptom.** All nodes lost a WAL end with a finished schema change, and were returned as documented. After `ALTER COLUMN TYPE` the table was empty, and `kindb check` was clean.
After `ADD FOREIGN KEY`, a RESTRICT delete left an orphan.

**Cause.** The lost end also held the copied rows or the backfill, but `control/image` is outside the WAL. Nodes served its catalog, and [the metadata group adopted it](bug-truncated-wal-forked-the-catalog.md).
A partition accepted any later version, although every version is installed everywhere before its successor exists.

**Fix.** A partition refuses a version whose predecessor it has not installed. Before it adopts a catalog that is two or more versions ahead, the metadata leader asks all partitions.
If none is ahead of the log, it publishes the log's own definitions under a far higher version, and a job that is running in the log resumes. DDL waits meanwhile.

**Cost.** That decision waits for every partition. Until then the nodes that are ahead receive no revision.

**Still open.** If only some partitions have lost a change, neither catalog fits: the others may have deleted the source of a rewrite. The former refuse, until the next DDL advances their fences
without repeating the backfill. A permanent refusal was rejected, because it would also lock away the intact tables.

**Tests.** `LostBackfillTest`. Three cases failed before the fix, and `laterChangeExposesNoPartialBackfill` is expected to fail.
