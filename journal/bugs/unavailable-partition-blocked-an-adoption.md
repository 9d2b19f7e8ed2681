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

**Two more attempts.** Both decided without the absent partition, and were run on that case, with an update of each of the 100 rows.

| Decision | Result |
|---|---|
| Undo the change | The delete succeeded. But the absent partition had deleted the source rows of its rewrite, so 24 of 100 acknowledged rows were lost, and an unrelated table became incomplete |
| Adopt the nodes' catalog | No write succeeded, since the fences are then checked on every partition. An index that an undo would have removed became incomplete |

The two tests give the reachable nodes the same history, and a later rewrite, `TRUNCATE` or `DROP` of any table may be on the absent partition alone. So no decision from that state can accept a write and keep it.
A fix must change the state: a step that discards rows would wait until a majority of the metadata voters has synced its image. That adds a round to every such statement, and does not help a store that was restored with its image, so it was not built.

**Cost.** Writes and DDL still wait for the partition or the decommission.

**Tests.** `LostBackfillTest.unavailablePartitionDoesNotBlockTheOthers`, whose delete now follows the decommission, and the two cases of an abandoned partition.
`unavailablePartitionDoesNotBlockWritesToTheOthers` deletes before the decommission, and is expected to fail.
