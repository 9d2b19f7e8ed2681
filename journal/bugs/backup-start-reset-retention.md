# `backup start` cut a longer retention to seven days

## Symptom

An independent model tester found it. After `stop` and `start`, the documented repair of a damaged object, a retention of 90 days was 7, and the older bases were deleted.

## Cause

The option had a default, so the request could not say that it was omitted.

## Fix

The request has a value for an omitted option. The cluster then keeps the retention of that URL, which the index now records too, and the commands print it.

Cost: a coordinator of 0.4.0 would store that value as 0 s, so until an upgrade is finished, a cluster that has had a backup needs `--retention`. So does the return to a URL that 0.4.0 wrote last, after a backup to another.

## Test

`BackupDestinationTest.omittedRetentionKeepsThatOfItsUrl`.
