# An import orphaned rows under a converted key that was NOT VALID

Found by an independent model tester.

## How it showed

With `--skip-unsupported`, a `citext` reference `'A'` to the parent `'a'` became `text`. `finish` succeeded if the foreign key was `NOT VALID`, and the row had no parent in KinDB.

## Cause

`ConstraintScans` checked only validated foreign keys.

## Fix

It checks every foreign key on a converted column.

## Cost

A scan of that table in the cutover. A row that is an orphan in the source too must be corrected first.

## Test

`ImportTest.finishChecksAConvertedForeignKeyThatIsNotValid`.
