# A node deleted files in the `tmp/` of a directory that was not its own

**Found by** an independent model tester (operator's tools).

**Symptom.** With a data directory that held only `tmp/dump.sql`, the node started and deleted that file.

**Cause.** The test for an empty directory ignored `tmp`, which an interrupted first start leaves.

**Fix.** A directory with entries in `tmp`, but without a node's lock file, format or identity, is refused.

**Cost.** None.

**Test.** `DataDirectoryTest.foreignFileInTheTemporaryDirectoryIsRefusedAndKept`.
