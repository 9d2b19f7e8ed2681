# A stream omitted a row that its transaction had also deleted

## Symptom

An independent model tester found it. With `publish = 'insert'`, a row that one transaction inserted and deleted never arrived. Nor did an update before a delete.

## Cause

The `publish` list filtered the net effect.

## Fix

It filters [row events](../design/stream-row-events.md). Cost: the log and the stream carry every version of a row that a transaction writes several times.

## Test

`StreamEventTest.rowThatIsWrittenAndDeletedHasEveryEvent`, and `PublisherComparisonTest`.
