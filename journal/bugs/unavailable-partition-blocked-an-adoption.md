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

## Why no fence can accept the writes

The proposal was a fence for each partition: the reachable ones serve at once, and the absent one, P, passes its fence when it returns.

**Assumptions.** A store may have lost any end of its WAL, and its image may be older than the lost changes. An acknowledged write must survive unless it was in a lost end. So P, if it is intact, must keep its rows.

**Claim.** No rule acknowledges writes to a table while P is absent, and keeps both them and P's rows. Take a table `t (id, b text)` with rows in P and elsewhere, and two histories:

1. All nodes, P too, have lost a `CREATE INDEX`. The images show it.
2. That index was followed by `ALTER TABLE t ALTER b TYPE int USING b::int / 10`. P is intact, and has deleted the source rows. The others have lost both changes, and their images show only the index.

The reachable disks are the same in both, and P sends nothing. So a rule that acknowledges `INSERT INTO t VALUES (k, 'x')` in the first history does so in the second. When P returns there, `t` must have one definition:

| Definition | What is lost |
|---|---|
| The new one | The acknowledged row, since `'x'` has no integer. An update that can be converted is no safer: the second history may as well end with `DROP COLUMN b`, or with a `CHECK` that the row violates |
| The old one | P's rows, since `b / 10` has no inverse. That was the loss of 24 of 100 rows above |

A fence acts only when P returns, which is after the acknowledgement, so it can only choose a row of that table. Refusing `t` from then on keeps the bytes of both, but leaves two versions of one table for the operator to merge.
Every table can be `t`, since the reachable nodes know nothing about the later change. The two tests are these histories: one demands a write, and the other that it is refused.

**What would escape the proof.** Only a stronger assumption: that some reachable image is at least as new as every partition. A majority of the voters would have to sync each catalog version before its rollout, and writes would be accepted on the tables that are equal in the log and in that image.
That is false for a store whose files were copied one after another, which the documented recovery accepts, and for every store of 0.4.0. The operator's `kindb decommission` supplies the missing fact instead: that P's rows may be lost.

**The same limit without the wait.** If no reachable image is ahead of the log, nothing shows a lost change, and the cluster accepts writes. By the argument above, a rewrite that only P has can then hide them when it returns.

An independent model tester ran that on four real nodes with one replica. Three lost an `ALTER ... TYPE` with their WAL ends, and the fourth was intact.

| The damaged nodes' images | The fourth node | Result |
|---|---|---|
| From before the rewrite | Starts after the writes | 11 updates were acknowledged. The repair kept them if it could convert their value, and otherwise omitted all 11 rows. The table gave 55000 |
| The newest | Starts after the writes | No write was accepted, and all 40 rows remained |
| As a kill directly after the statement left them | Starts with the others | No image had the final catalog. A scan got 40001 until a rename, about 45 s after the start, and 26 of 40 rows remained |

The first row takes a majority's loss of synced data, stale images, and clients before step 4 of the recovery. The last takes that loss and a failure of all nodes within a second of the rewrite.
Its source rows are deleted and the definition of their copies is lost, so only a synced image can prevent it. That was [added later](rewrite-deleted-its-source-before-any-image-was-saved.md).

## Review of that argument

Another model developer reviewed it after adding the saved image, to see whether that rule frees the writes. It does not, and the claim holds.

**The two tests cannot both pass.** Each restores the reachable stores from a copy and replaces only `control/image`, with one that was saved 3 s after the index build. A proof of freshness in another file would be rolled back in both, and one in the image would be present in both.
So the writes can be freed only by declaring that an image is never older than the partitions' last change, and by dropping the test of that case. Files that were copied one after another would then lose acknowledged writes, where they now give 40001.

**The escape above is too weak.** Even with current images, these obstacles remain:

| Proposal | Obstacle |
|---|---|
| Rely on the image that a job saves before it deletes data | Only the metadata leader has it: directly after a simulated rewrite, one of four image files had changed. That node can be the absent one. A majority of the voters would have to save it, and to answer after the failure |
| Undo the lost changes if the images show that none has rewritten or dropped anything | P's rows can depend on any change. In the simulator, undoing `ADD COLUMN` without P dropped a value that P had acknowledged, and the wait keeps it. After undoing only an index, every table of P gave 55000 too. So each version would have to be saved before its rollout, not only those that delete data |
| Adopt the newest image | If no partition has the changes, a clean undo becomes a repair, which loses the rows of a rewrite with a volatile key. Since nodes start one by one, a timeout would do that to ordinary recoveries |
| Keep the decision open, and accept writes to the tables that the log and the image define alike | Safe if a majority saves every version. Not built: one write of an image with 1,000 tables cost 7 to 28 ms, and would be added to each version of all DDL. Commits and cascades would also need a path past a fence that has not installed their version |

**One point is overstated.** The wait is no guarantee against stale images, since an image that is as old as the log admits writes. It protects only the cases in which the cluster has evidence of a loss.
That is still a reason to keep it: the operator can start the node or decommission it, and a lost write cannot be taken back.

**Test.** `LostBackfillTest.pendingAdoptionKeepsAColumnThatOnlyTheUnavailablePartitionHas` guards against the second proposal.
