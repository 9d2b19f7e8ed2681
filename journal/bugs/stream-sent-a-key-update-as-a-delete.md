# A stream sent a new primary key as a delete and an insert

## Symptom

An independent model tester found it. A subscriber that enforces `ON DELETE CASCADE` deleted the children of the updated row. With a `publish` list, the row was lost or duplicated.

## Cause

The change log had only the net effect on each key, so nothing paired the two halves.

## Fix

A commit logs [row events](../design/stream-row-events.md), whose update has the old key. That design has the cost. An update cannot be delayed, so a commit now also expands its cascades if they remove the last deferred reference to an old primary key.

## Test

`StreamEventTest.newPrimaryKeyIsAnUpdateThatPrecedesItsChildren`, and `PublisherComparisonTest`.
