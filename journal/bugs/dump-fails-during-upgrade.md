# During an upgrade, a dump failed while a cascade ran through a NOT VALID key

- **Found by:** An independent model tester (fixes of dumps and snapshots).
- **Symptom:** The dump exited with 55000 or 42P01 although no row was dangling, and did not name a remedy.
- **Cause:** Any row without a parent makes the dump [read `kindb.doomed_keys`](dump-keeps-doomed-rows.md), which a cluster of version 3 cannot answer.
- **Fix:** The dump takes another snapshot after that refusal, and its message names the remedies.
- **Cost:** Until the upgrade ends, a dump still fails if the cascade outlasts 60 snapshots. With dangling rows it now fails only after those 60.
- **Test:** `DumpTest.takesAnotherSnapshotIfTheDoomedKeysAreUnavailable`.
- **Open:** `DumpTest.dumpsDanglingRowsIfTheDoomedKeysAreUnavailable` shows the remaining failure. It provokes the same refusal with `retain_catalog = off`. No further fix was attempted: a node of 0.2.0 keeps no tombstones for a snapshot, and comparisons with later snapshots [have failed twice](deleted-orphans-fail-dump.md), because a key can be created and deleted between them. Locking the orphans `FOR SHARE` under an earlier REPEATABLE READ snapshot would prove that no cascade has touched them. That was not built: a backup would then block writers, and need write privileges.
