# A CHECK was enforced in the type that its column had before

Found by an independent model tester (schema changes).

## How it showed

A block widened a column to `bigint` and added a `CHECK` with a shift. Another session stored a violating row, and a valid one failed with 22003.

## Cause

Until the publication, other sessions and the validation workers have the old type, and evaluated the expression in 32 bits. A single `ALTER TABLE` with both actions had the same fault.

## Fix

`PendingChecks` casts the widened columns in the text of an unpublished `CHECK`. And any error in the expression of an unpublished `CHECK` or index makes the writer wait for the outcome, as a violation does.

## Cost

None.

## Test

`MigrationConstraintTest.uncommittedCheckHasTheWidenedType`, `checkIsValidatedInTheTypeThatItsStatementSets` and `errorOfAnUncommittedExpressionWaitsForItsOutcome`.
