# A block of hundreds of DDL statements left a gap in a slow backup

**Found by** an independent model tester (recovery).

**Symptom.** If an interval took over 2 s, a block that added a column to each of 200 tables ended the backup's range, and a new base was needed.

**Cause.** Each command of a block repeated the definitions of all tables that the block had changed, as its rollback. So the metadata log grew with the square of the statement count, and passed its 16 MiB.
The block waits for the backup, but only for 2 s, since it may hold locks.

**Fix.** From cluster version 6, the metadata leader replaces each definition that the job's current rollback already has by its id, and each replica puts it back.

**Rejected.** A longer wait lets the destination block writes, through the block's locks. A copy of the metadata state in place of the dropped commands avoids the new base, but leaves the times in between unrestorable.

**Cost.** The leader compares the definitions of each batch's rollbacks once. The ids still grow with the square, at a few bytes each, and changed definitions that exceed 16 MiB within one slow interval still cause a gap.

**Test.** `BackupDestinationTest.largeMigrationLeavesNoGap` with delayed uploads.
