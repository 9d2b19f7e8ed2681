# Putting discarded stores back destroyed partitions

**Found by** an independent model tester (leads from the code).

**Symptom.** Two of three nodes discarded their stores 12 s apart. Five partitions and the metadata group moved to the new stores, and seven were unavailable. The documented procedure replaced the new stores
with the old ones, and 26 of 40 rows were readable afterwards.

**Cause.** The procedure assumed that a replacement holds nothing. Both stores can be needed, for different partitions.

**Fix.** A discarded store opens as a data directory of its own, also one that the previous release discarded. It runs as an additional node under its former id, and is then decommissioned. Nothing is deleted
before `kindb check` succeeds. On real processes, the same scenario had 14 of 40 rows readable before the procedure and 40 after it, with a clean check (one run).

**Cost.** A second process and port on the machine during the repair.

**Test.** `DataDirectoryTest.discardedStoreOpensBesideItsReplacement`.
