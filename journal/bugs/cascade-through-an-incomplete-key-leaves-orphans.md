# A cascade through an incomplete foreign key left orphans

**Found by** a review of [the refusal of incomplete relations](adopted-catalog-lacked-its-backfill.md).

**Symptom.** One of four partitions lost a WAL end with `ADD FOREIGN KEY`. Before the key was dropped, deletes from the parent's parent succeeded, and left 24 of 100 grandchildren in the simulator.

**Cause.** Only that partition's fence records that the reverse index is incomplete. The root commits without consulting it, and the steps of a committed cascade were not refused.

**Fix.** The metadata leader repeats the backfill of each incomplete reverse index, and then records that in the fence. Until then a delete in that partition leaves the child range unread, and its tombstone waits.
A fence with a pending repair also counts as a restore, since a store that was rolled back at the block level reports none.

**Rejected.** Refusing the steps for good blocks the drop of the key, which waits for them. Refusing the roots in all partitions misses the cascades that committed while the damaged partition was down.

**Cost.** After such a loss, DDL and those cascades wait for one backfill, which needs every partition. After any restore the metadata leader reads all fences once more, and every 5 s while a job runs.

**Tests.** `LostBackfillTest.cascadeThroughAnIncompleteForeignKeyLeavesNoOrphan`, the three `cascadeThatPrecedesTheRepair` cases and `undetectedRollbackIsRepairedAfterTheNextSchemaChange`.
