# SET NULL and undo computed the terms of documents on the event loop

**Found by** a model developer, as paths that [the first fix](gin-terms-blocked-event-loops.md) had left.

**Symptom.** A SET NULL of a column in a GIN index, and an undo of a deleted document, blocked the loop for as long as the document's terms take.

**Cause.** `SetNullWrites` computed the old and the new entries on the leader, and again on the node that runs a step as a transaction. An undo checked each row's index values in slices of 1,024 rows, whatever they cost.

**Fix.** On a leader, the writes of a costly SET NULL are a miss of `EntryKeyLoader`, like the entries of a deleted row. It caches the writes whole, because they depend on the step's random stamp. The transaction and the undo use `IndexWork`.

Sending each costly row to the transaction was simpler, but its sender reserves memory by the size of the keys, which the leader must then know.

**Cost.** A batch with over 64 kB of such documents is evaluated at least twice. An index whose columns do not change costs nothing.

**Test.** `IndexWorkTest.setNullOfAnIndexedColumnComputesTermsOnWorkers`, `setNullOutlastsSlowWorkers` and `undoComputesTermsOnWorkers`.
