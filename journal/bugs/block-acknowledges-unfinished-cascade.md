# A block with DDL acknowledged an unfinished cascade without a notice

Found by an independent model tester (recorded histories).

## How it showed

A block created a table and deleted the root of a long chain. Its node heard nothing for 29 s after sending the commit. `COMMIT` succeeded without a notice, while descendants were readable.

## Cause

The transaction's outcome was unknown, and the job then found that it had committed. Only a commit with a known outcome waited for its cascades.

## Fix

The block keeps the roots of its commit, and waits for them when the job reports success.

## Cost

None.

## Test

`OnlineMigrationTest.commitWithUnknownOutcomeReportsItsUnfinishedCascade`.
