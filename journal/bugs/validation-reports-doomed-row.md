# VALIDATE CONSTRAINT reported a doomed row as a violation

Found by an independent model tester (recorded histories).

## How it showed

During the validation of a key from tasks to statuses, another session deleted a workspace with a status and a task. The validation failed with 23503.

## Cause

The cascade had removed the status and not yet the task. `ReferenceValidator` did not look at the task's other ancestors.

## Fix

It reports a row only if `DoomCheck` finds no deleted ancestor, and otherwise scans the key again later. The validation in a block does the same.

## Cost

A validation can wait for such a cascade.

## Test

`MigrationConstraintTest.validationIgnoresAChildThatIsDoomedThroughAnotherKey`.
