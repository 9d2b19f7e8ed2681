# An adopted catalog lacked its backfill

**Found by** an independent model tester (recovery).

**Symptom.** All nodes lost a WAL end with a finished schema change, and were returned as documented. After `ALTER COLUMN TYPE` the table was empty, and `kindb check` was clean.
After `ADD FOREIGN KEY`, a RESTRICT delete left an orphan.

**Cause.** The lost end also held the copied rows or the backfill, but `control/image` is outside the WAL. Nodes served its catalog, and [the metadata group adopted it](truncated-wal-forked-the-catalog.md).
A partition accepted any later version, although every version is installed everywhere before its successor exists.

**Fix.** A partition refuses a version whose predecessor it has not installed. Before it adopts a catalog that is two or more versions ahead, the metadata leader asks all partitions.
If none is ahead of the log, it publishes the log's own definitions under a far higher version, and a job that is running in the log resumes. DDL waits meanwhile.

**Cost.** That decision waits for every partition. Until then the nodes that are ahead receive no revision.

**Second fix.** If only some partitions had lost a change, the next DDL ended their refusal without repeating the backfill, and pinned snapshots were never refused. A partition whose fence skips a version now records the ids
that were allocated since its last finished job. It refuses those relations, and the writes that consult them, until they are dropped. Renaming such a table makes its remaining rows readable.

**Rejected.** Refusing the whole partition locks away the intact tables. Repeating a rewrite is impossible once other partitions have deleted its source. Refusing cascade steps too would block the drop of the key, which waits for them.

**Limits.** This left [orphans below an incomplete key](cascade-through-an-incomplete-key-leaves-orphans.md) and [unreadable source rows](source-rows-of-a-lost-rewrite-are-unreadable.md), which were fixed later.

**Tests.** `LostBackfillTest`. Three cases failed before the first fix, and `laterChangeExposesNoPartialBackfill` before the second. It expected a repaired index, and now expects the refusal and then a clean rebuild.
