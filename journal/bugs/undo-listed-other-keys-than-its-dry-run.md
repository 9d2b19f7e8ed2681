# An undo listed other keys than its dry run

**Found by** an independent model tester, once in about 1,900 undos.

**Symptom.** The skipped keys of a report had another order in each run. With over 100, they were also other keys.

**Cause.** The report kept the first keys to arrive, and partitions and concurrent batches answer in any order.

**Fix.** It keeps the first 100 by partition, page and position in the page.

**Test.** `UndoBatchTest.everyRunListsTheSameSkippedKeys`.
