# WHEN OTHERS caught the refusal of a SECURITY DEFINER function

Found by an independent model tester.

## How it showed

An audit trigger with `EXCEPTION WHEN OTHERS` wrote no audit row, and the insert succeeded. PostgreSQL writes the row, and so did 0.4.0 for an administrator.

## Cause

The 0A000 that replaces the owner's privileges was an ordinary error, so the function ran a handler that its owner would not have reached.

## Fix

The refusal is a `DefinerException`, which no handler catches. Other 0A000 errors stay catchable, since migrations use that to test for a feature.

## Cost

None.

## Test

`PrivilegeChangeTest.definerFunctionThatNeedsItsOwnersPrivilegesIsRefused`.
