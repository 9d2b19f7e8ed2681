# A write with the timestamp of a fill batch was lost

Found by an independent model tester (schema changes).

## How it showed

An update that ran during the fill of a copy-and-drop migration was acknowledged and lost. It was frequent after one node's clock had been 600 s ahead, since the hybrid clocks then only count.

## Cause

`CopySources` took a row for the block's own if its version was the commit timestamp of one of the block's batches. Timestamps are unique only within a node.

## Fix

A fill stores the block's random stamp in each row version that it writes (`Row.fillStamp`). It is stored as the stamp of a column that no table has. Every release skips such stamps when it decodes a row, so the next write of the row drops it, and the format needs no new version.

## Alternatives

Remembering the keys of each batch would need memory for every row, and a fill has no size limit. Counting the rows of each timestamp cannot tell a delete and a colliding insert from no change.

## Cost

A filled row is 10 to 19 bytes longer. Its next update removes 10 of them.

## Test

`CopyMigrationTest.updateWithTheTimestampOfAFillBatchIsNotLost` fails in its tenth round on the released code.
