# An import could not resume after its source was corrected

## Symptom

An independent model tester found it. A validation failed on an orphan. After its deletion in the source, `start` reported the same row.

## Cause

The validation ran at the LSN of the newest table snapshot, so no later correction was ever applied.

## Fix

The import follows to the source's current LSN before it validates.

Cost: the tables stay hidden during that first catch-up, which `start` already waited for.

## Test

`ImportTest.resumesAfterTheCorrectionOfAnOrphan`.
