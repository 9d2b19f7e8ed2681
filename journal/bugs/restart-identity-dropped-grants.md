# TRUNCATE ... RESTART IDENTITY removed the grants on its sequences

Found by an independent model tester.

## How it showed

`nextval` gave a false 42501 afterwards.

## Cause

The sequence gets a new id, and grants followed ids.

## Fix

`GrantRenames` identifies a sequence by its original id.

## Cost

None. Grants that 0.4.0 has removed must be given again.

## Test

`PrivilegeChangeTest.grantSurvivesTheRestartOfItsSequence`.
