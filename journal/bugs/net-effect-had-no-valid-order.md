# The net effect of valid statements had no valid order

## Symptom

An independent model tester found it. A block freed a UNIQUE name, inserted a parent with it, moved the children and deleted the old parent. The DELETE came first, so an enforcing subscriber lost the children. In a similar block, a reference preceded its parent.

## Cause

Without the intermediate update, the dependencies of UNIQUE and foreign keys formed a cycle.

## Fix

With [row events](../design/stream-row-events.md), `ReferenceOrder` starts from the order of the statements, and matches each key with the row that had it at that step.

## Test

`StreamOrderTest.parentThatHandsOverItsNameOutlastsItsChildren`.
