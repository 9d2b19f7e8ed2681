# A stream sent NULL for a column that the block added later

## Symptom

An independent model tester found it before the release. A block wrote a row, added a column, filled it and made it `NOT NULL`. The subscriber already had that column, and stopped with 23502.

## Cause

[Row events](../design/stream-row-events.md) had the table's last columns, so the first write carried a NULL that no statement had written. The net effect of 0.4.0 had only the final value.

## Fix

An insert or update omits the columns that its block adds later without a default, as in PostgreSQL. A column with a default is still sent, since the publisher's row has that value.

## Test

`PublisherComparisonTest.subscribersAreEqualAfterAMigration`.
