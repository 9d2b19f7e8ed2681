# A statement can get 40001 for memory that it holds itself

**Found by** a model developer, by trying the documented limits.

**Symptom.** On an idle 512 MB node, a join that looks up 40 rows of 200 kB for each of 64 outer rows gets 40001, which no retry cures. It has no effect, and should get 54000.

**Cause.** The statement's message, parameters, reads and batches are separate reservations, and the budget does not know their owner.

**Fix.** A query's lookups by key had one reservation each while they ran. They now count in the statement's own reservation, whose limit gives 54000.

**Open in 0.3.0.** A block gets 40001 if its own cursors fill a class, or its writes, sorts and scans three quarters of the budget. That needs an owner for every reservation, which was not attempted.

**Test.** `OperatorMemoryTest.statementThatCompetesOnlyWithItselfIsNotToldToRetry`. `blockThatCompetesOnlyWithItsOwnCursorsIsNotToldToRetry` is expected to fail.

**Resolved after 0.3.0.** A connection that exceeds the budget by itself now gets 54000. See [memory accounts](../design/memory-accounts.md).
