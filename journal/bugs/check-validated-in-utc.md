# A CHECK was validated in UTC

Found by an independent model tester (schema changes).

## How it showed

In the time zone of New York, `ADD CHECK (due_at::date = due_on)` accepted a violating row and refused a valid one.

## Cause

Checks that run outside a statement's plan had no time zone: validations, referential actions, and the buffered rows that meet another session's new `CHECK`. A validation in a block also used an enum's labels from before the block.

## Fix

The session's time zone is one of the `StatementSettings`, and `Work.ValidateRows` carries it to the workers. A block validates a table itself if one of its enums has changed.

## Cost

The job's time zone is a field of cluster version 4. Until that is active, the workers know only UTC, and the first fix left them to it. A session in another zone now validates each `CHECK` itself, in a block of its own if necessary. One node then scans the table.

## Test

`MigrationConstraintTest.checkIsValidatedInTheTimeZoneOfTheSession`, `bufferedRowMeetsANewCheckInTheTimeZoneOfItsSession` and `checkIsValidatedWithTheRenamedLabel`. `MigrationDuringUpgradeTest` covers cluster version 3.
