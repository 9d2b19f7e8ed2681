# What the migration interleaving test finds in release 0.2.0

Model testers found nine bugs in 0.2.0 (71094db5) that lose or corrupt acknowledged writes in a migration. `MigrationInterleavingTest` and `RandomMigration` were copied to that commit,
changed only to print each violation. Of the seeds 1 to 10,000 of `committedSessionsHaveASerialOrder`, 1,891 have no serial order.

They show seven of the nine. A model assigned each seed by comparing its statements and rows with the tester's script; the fixes were not applied one at a time. The generator was written after these bugs were known.

| Bug | Seed | Result |
|---|--:|---|
| `LOCK TABLE`, copy and `DROP COLUMN` lose an open insert's value | 8113 | The inserted 77 is in neither table |
| A write that is uncommitted at `LOCK TABLE` commits unseen | 1013 | `cents` is 77 instead of 7700 |
| A deleted and reinserted row loses a copied column | 1946 | `amount` is the default, 0 |
| The check is skipped if the block has written no row | 311 | The inserted 77 is dropped uncopied |
| A type change through a filled column overwrites writes | 929 | 79 becomes 2 |
| DDL that changes nothing leaves the copy unchecked | 887 | The inserted 77 is dropped uncopied |
| Under `REPEATABLE READ`, a copy after `LOCK TABLE` reads an older snapshot | 4209 | The inserted row is gone |
| A write with the timestamp of a fill batch passes the check | None identified | The test does not skew clocks |
| A `ROLLBACK TO` that is repeated after a metadata outage reverses nothing | None | The test has no faults |

`CopyMigrationTest.updateWithTheTimestampOfAFillBatchIsNotLost` and `OnlineMigrationTest.rollbackToSavepointThatFailedIsRepeatedInFull` cover the last two.
