# A repeated backfill ignored a validation that was rolled back

**Found by** a rerun of a model tester's script for [an earlier bug](fill-replay-delays-or-fails-a-commit.md#a-validation-that-was-rolled-back). It had passed before blocks repeated their backfills, and I had not rerun it since.

**Symptom.** A block validates a CHECK, undoes it with `ROLLBACK TO`, and backfills a column online. Another transaction violates that CHECK and changes the backfill's input, and the block's next statement repeats the backfill.
The validation ordered that transaction after the block, and the new value before it.

**Cause.** The repetition moves every missed write before the backfill, and nothing recorded the undone validation. By argument, PostgreSQL gives the same rows if the transaction runs directly after the `ROLLBACK TO`, which releases its lock. But here it began later.

**Fix.** A block that has undone DDL no longer counts as additive, so its backfill locks the table first.

**Cost.** The writers of that table wait for such a block. A statement that fails and is rolled back, as in an exception handler, has changed nothing and does not count.

**Test.** `BackfillRepetitionTest.writeThatARolledBackValidationMissedFollowsTheBackfill`.
