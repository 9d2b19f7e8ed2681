# A write that a backfill missed read the rows from before the block

Found by an independent model tester.

**How it showed.** A block filled a new column of `tasks` and inserted a row into `versions`. A concurrent `INSERT INTO tasks` with a subquery of `versions` had neither the filled value nor the new version, which no serial order gives. In PostgreSQL it waits, and reads that row.

**Cause.** A missed write is ordered after the block, but nothing tested whether it had read what the block writes. The block may also write such a table only after that write has committed.

**Fix.** Both sides claim the other table in one internal row, by a compare-and-set. If the block is first, the writer waits and runs again. If a writer is first, the block locks its altered tables, which gives 40001 after a backfill if they have been written since.
A block that has written the backfilled table itself always locks it, since every concurrent UPDATE reads that table.

| Rejected | Why |
|---|---|
| Lock whenever the block writes an existing table | Every migration tool writes its version table |
| Every writer that reads another table waits during a backfill | Ordinary transactions and triggers do, so the backfill would not be online |
| Record the reads in each event loop's memory, and poll them | A restart loses the record of a committed write |
| List the block's tables in the catalog | It takes a rollout for each table, and does not cover the reads that precede the write |

**Cost.** While a table has an unpublished column, each event loop pays one read, and the first of them one commit, for each other table that its writers read. Those statements need partition 1 then.
A migration that writes such a table after its backfill can now get 40001, and should begin with `LOCK TABLE`. One row of a few bytes remains for each pair of tables. The rule needs cluster version 6.

**Test.** `TableLockRuleTest.writeThatTheBackfillMissesReadsTheBlocksRows` and the four tests after it.
