# A duplicate of a backfill task left a stale entry

- **Found by:** `SchemaChangeFaultTest`, after random Raft terms had changed its schedules.
- **Symptom:** A new unique index kept the entry of a row's earlier value. Reads confirm entries at their rows, so no answer was wrong.
- **Cause:** The network delivered a task twice, and both copies ran. The job went on after the first answer. The second copy had written the entry after its row's update, and never reached its recheck. The coordinator saw no interruption, so it ran no final pass.
- **Fix:** A worker gives the copies of a backfill task one execution (`RecentBackfills`).
- **Failed hypothesis:** A late copy of the entry's commit. A trace showed only one.
- **Cost:** Each event loop keeps the cursors of its last 32 backfill tasks. A copy that is delayed beyond those still runs.
- **Test:** `SchemaChangeFaultTest.backfillSurvivesMovesAndCrashesOnAnUnreliableNetwork`, seed 2, unchanged.
