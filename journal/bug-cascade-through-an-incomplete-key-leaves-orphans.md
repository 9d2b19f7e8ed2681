# A cascade through an incomplete foreign key leaves orphans

**Found by** a review of [the refusal of incomplete relations](bug-adopted-catalog-lacked-its-backfill.md). **Open.**

**Symptom.** One of four partitions loses a WAL end with `ADD FOREIGN KEY`. Before the key is dropped, deletes from the parent's parent succeed, and leave 24 of 100 grandchildren in the simulator. Without the loss they leave none.

**Cause.** Only that partition's fence records that the reverse index is incomplete. The root commits without consulting it, and `FenceKeeper` does not refuse the steps of a committed cascade.

**Rejected, without an implementation.** Refusing the steps blocks the drop of the key, which waits for them. Refusing writes to all higher tables in that partition misses the roots in other partitions.
A fix has to publish the incomplete relations to all partitions, or let a drop end a running cascade.

**Test.** `LostBackfillTest.cascadeThroughAnIncompleteForeignKeyLeavesNoOrphan` is expected to fail.
