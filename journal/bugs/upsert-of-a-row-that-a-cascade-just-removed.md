# A REPEATABLE READ upsert got 40001 when a cascade removed its conflict

`PendingDeleteRowTest` began to fail when the delete log shifted the simulator's timing. The guess that the log had caused it was wrong: without the log, the same statements gave 40001 in 8 of 30 seeds, and the test's seed was not among them.

`ON CONFLICT` finds the row that holds its key, walks that row's ancestors, and reads the row again. If the cascade removed it in between, the retry had the reason `WRITE_CONFLICT`, which REPEATABLE READ cannot repeat.
These lookups read the newest keys at every isolation level, so the reason is now `KEY_CONFLICT`, which it can. All 30 seeds then succeed.
