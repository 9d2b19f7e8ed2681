# A stream sent a TRUNCATE under the table's last name

## Symptom

An independent model tester found it. A block truncated and loaded a staging table, and then exchanged its name with the live table's. The subscriber emptied its live table, and added the new rows to the old ones of its staging table. After a plain rename it stopped.

## Cause

[Row events](../design/stream-row-events.md) have the name of their statement, but a TRUNCATE came from the catalog after the block.

## Fix

`StreamProperties` keep the table's name at its last TRUNCATE, from cluster version 6. A block that truncates one table under two names gets 0A000. So does one that truncates a table under a name that another table has had since the block wrote it, because truncations precede all writes. The first version knew only the names from before the block, and a second model tester showed that a subscriber then kept a row.

## Test

`PublisherComparisonTest.subscribersAreEqualAfterAMigration`, and `StreamEventTest.blockThatWouldDiscardAPublishedChangeIsRefused`.
