# A statement can get 40001 for memory that it holds itself

**Found by** a model developer, by trying the documented limits. **Open.**

**Symptom.** On an idle 512 MB node, a join that looks up 40 rows of 200 kB for each of 64 outer rows gets 40001, which no retry cures. It has no effect, and should get 54000.

**Cause.** The statement's message, parameters, reads and batches are separate reservations, and the budget does not know their owner. No fix was attempted.

**Test.** `OperatorMemoryTest.statementThatCompetesOnlyWithItselfIsNotToldToRetry` is expected to fail.
