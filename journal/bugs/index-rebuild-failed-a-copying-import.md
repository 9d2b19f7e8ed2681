# The index rebuild after an upgrade failed an import that was copying

**Found by** an independent model tester, who finished a rolling upgrade during an import.

**Symptom.** An import of a table with a `to_tsvector` index stopped with 55000, "a bulk insert needs table ... to be hidden, unchanged", seconds after cluster version 6 was activated. It stayed `failed` until an operator started it again.

**Cause.** The metadata leader rebuilds the search indexes of earlier cluster versions, and needs no session, so the database's lock did not exclude it. A bulk load refuses any change of its table.

**Fix.** The indexes of a hidden database are rebuilt once it is readable. A bulk load runs only in a hidden database, and that is hidden from before its first table. The change of the lock is a catalog version, so it starts the rebuild. The same holds for a bulk restore.

**Wrong guess.** Two first attempts passed, because the import ran on the node that was upgraded last. Its restart let the rebuild precede the next copy.

**Cost.** None: the load's rows are indexed a second time, as those of an import that already follows.

**Test.** `DefinitionUpgradeTest.rebuildsNoSearchIndexDuringABulkLoad`.
