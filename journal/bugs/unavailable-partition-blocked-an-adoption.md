# After a truncated WAL, one unavailable partition blocked the others

**Found by** an independent model tester (recovery).

**Symptom.** Two nodes with one replica lost a WAL end with a `CREATE INDEX`, and only one store returned. No row was readable, even of other tables, until the other store returned.

**Cause.** A regression of [undoing lost schema changes](adopted-catalog-lacked-its-backfill.md). `LostVersionCloser` waits for every partition. Meanwhile the nodes keep the lost catalog version, which every partition refuses, and DDL waits.

**Fix.** During the wait, each partition serves reads of the relations from before the lost change. The decision no longer waits for a partition whose nodes the operator has decommissioned.
If it returns with the undone change, it sees that from the version's generation and refuses its relations.

**Rejected.** A timeout: the absent partition may have the change, and may have deleted the source of a rewrite. Writes during the wait: they could depend on a catalog that is then undone.

**Failed attempt.** Accepting writes to the relations from before the lost change let the delete succeed, and lost an acknowledged update. The absent partition can have a later rewrite that no reachable image shows,
since images are saved once a second. Its catalog is adopted when it returns, and the updated row is then a source row. Comparing the catalogs of the reachable nodes cannot exclude that for any table, so only the operator's decommission ends the wait.
`pendingAdoptionLosesNoWriteToARewriteThatOnlyTheUnavailablePartitionHas` has that case.

**Cost.** Writes and DDL still wait for the partition or the decommission.

**Tests.** `LostBackfillTest.unavailablePartitionDoesNotBlockTheOthers`, whose delete now follows the decommission, and the two cases of an abandoned partition.
`unavailablePartitionDoesNotBlockWritesToTheOthers` deletes before the decommission, and is expected to fail.
