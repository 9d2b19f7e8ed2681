# A stream sent a swap of UNIQUE values as deletes and inserts

## Symptom

An independent model tester found it. After three updates through a spare value, a subscriber lost the rows' children and its own columns. Without `delete` in the `publish` list it stopped at a duplicate key.

## Cause

The net effect of the three updates is a cycle, which `ChangeOrderer` could only split.

## Fix

The stream has all three updates, as [row events](../design/stream-row-events.md). A swap in one statement gets a further update to a temporary key, or 0A000 if the table allows none. Only commits from before cluster version 6 are still split.

## Test

`StreamEventTest.exchangeThroughASpareValueHasAllItsUpdates`, the three other tests of exchanges there, and `PublisherComparisonTest`.
