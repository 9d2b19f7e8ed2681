# A delayed DELETE outlasted a change of its table

## Symptom

An independent model tester found it. A DELETE arrived under a later name of its table, or after both sides had converted its key, and then removed a live row. After the last referencing foreign key was dropped, an INSERT of the same key passed it.

## Cause

`DeleteDelayer.changeSchema` converted every delayed row, and `acceptWrite` ignored tables without children. The rows need not have been delayed at all: any delete waited for any cascade of its transaction, since it might be half of a key update.

## Fix

A delete waits only for a cascade that can reach a table which references it. A change of the name, key or replica identity releases the row first, and every write is compared with the delayed keys.
The first rule applies only to events, since a slot that resumes must delay the rows of older commits as it did before: an earlier release could lie below the confirmed LSN.
No order helps a subscriber that converts a key while a cascade of that table still runs, so the manual says to wait.

## Test

`StreamOrderTest.deleteIsNotDelayedByACascadeThatCannotReachItsChildren`, `delayedDeletePrecedesTheRenameOfItsTable` and `delayedDeletePrecedesTheReuseOfItsKeyWithoutAForeignKey`.
