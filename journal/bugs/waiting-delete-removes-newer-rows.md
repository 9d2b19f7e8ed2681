# A waiting DELETE removed rows that were inserted after it began

**Found by** an independent model tester of recorded histories.

**Symptom.** A block replaced a project's tasks with new ones. A `DELETE` of that project's tasks, which had waited for it,
removed the new tasks if a UNIQUE column of any table had been updated meanwhile, or a leadership had moved.

**Cause.** A statement runs again if an absent row may have got a new primary key. A leader counted every update of a UNIQUE
column as such a move, kept one timestamp for all forgotten ones, and knew nothing from before its term.

**Fix.** A mutation lists its exclusive writes, and marks those that change a primary key. The replicated state keeps the last
commit timestamp of each kind, in 61 buckets of tables, and a new leader starts from those. A leader forgets by bucket, and keeps
its last 32 writes of each kind beyond the 5 s. So a statement runs again only if a primary key in that bucket and partition
really changed after its snapshot.

**Cost.** Format version 4 adds the key of each exclusive write to the log, and two timestamps for each bucket to a checkpoint.
Writes under version 3 are not listed, so a statement that outlasts both the activation of version 4 and a later leader change can
miss one.

**Test.** `RecentWritesTest.waiterSkipsDeletedRowsAndKeepsItsSnapshot`, which failed for key updates and for a node's stop before
the fix.

If other primary keys of that bucket and partition change during the wait, and the leader forgets one, the statement still runs
again. It then [keeps to its original rows](repeated-waiter-acts-on-inserted-rows.md).
