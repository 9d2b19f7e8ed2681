# SECURITY DEFINER was accepted and ignored

Found by an independent model tester.

## How it showed

Such a function had its caller's privileges and `current_user`.

## Cause

Only the catalogs read the attribute.

## Fix

During the call, `current_user` is the owner, `kindb`. A privilege test gives 0A000 if the caller fails it, or if it needs more than membership in `kindb`, since the creator's other privileges are not recorded.

Giving the function its owner's privileges was rejected. `REVOKE EXECUTE` does not exist, so an upgrade would have opened every such function to every role.

## Cost

The calls of one statement run one at a time, as with a `SET` clause. A superuser's function that reads `pg_stat_activity` is refused too.

## Test

`PrivilegeChangeTest.definerFunctionThatNeedsItsOwnersPrivilegesIsRefused` and `definerFunctionHasItsOwnerAsCurrentUser`.
