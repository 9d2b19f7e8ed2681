# A stream sent a TRUNCATE under the table's last name

## Symptom

An independent model tester found it. A block truncated and loaded a staging table, and then exchanged its name with the live table's. The subscriber emptied its live table, and added the new rows to the old ones of its staging table. After a plain rename it stopped.

## Cause

[Row events](../design/stream-row-events.md) have the name of their statement, but a TRUNCATE came from the catalog after the block.

## Fix

`StreamProperties` keep the table's name at its last TRUNCATE, from cluster version 6. A block that truncates one table under two names gets 0A000. So does one that truncates a table under the name that a written table had before the block, since truncations precede all writes.

## Test

`PublisherComparisonTest.subscribersAreEqualAfterAMigration`, and `StreamEventTest.blockThatWouldDiscardAPublishedChangeIsRefused`.
