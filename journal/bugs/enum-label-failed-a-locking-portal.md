# A new enum label failed a locking portal

Found by an independent model tester (fixes of statements). After another session's `ALTER TYPE ... ADD VALUE`, a suspended locking
portal gave 40001 for any remaining row that had been updated.

## Cause

A column's type contains its enum's labels, so the new label counted as another type.

## Fix

The newest version of a row is refused only if it holds a label that the portal's plan lacks. Cost: not measured; a search of
the labels for each changed row.

Still open: such a row gives 40001. The plan's output types and casts contain the labels, and a suspended plan cannot be replaced.

## Test

`PortalTest.lockingPortalOutlastsAnAddedEnumLabel`, which failed before the fix. `lockingPortalReturnsAnAddedEnumLabel` is expected
to fail.
