# Some corruption made a node exit at every start

**Found by** an independent model tester (replication).

**Symptom.** After a flipped bit in a table's footer, in the first byte of `clock` or in `format`, the node asked for a later release. Without RocksDB's manifest it reported an I/O error. It never discarded the store.

**Cause.** Those version fields were believed although no checksum had covered them.

**Fix.** They count as corruption, as does a missing manifest. A later table format needs a later version in `format`. A well-formed `format` with another number is still refused, and the store kept,
so a flipped bit that yields another digit needs the operator.

**Cost.** None.

**Tests.** `RocksFormatTest`, `BoundedHybridClockTest`, `DataDirectoryTest.corruptFormatFileDiscardsTheStore`. The test that took a changed footer for a later format is replaced by `DataDirectoryTest.laterFormatIsRefusedAndKept`.
