# `backup stop` succeeded without the latest writes

## Symptom

An independent model tester found it. With a read-only destination, `stop` exited with 0 after 20 s, and the nodes released the log that it had not archived.

## Cause

The coordinator ended the chain after a timeout, and the command only printed the problem.

## Fix

The coordinator has no timeout: it stops when two intervals that began after the request are in the destination. The first contacts every partition, so the end of the second follows each acknowledged write even if a leader's clock is ahead.
After 20 s without progress the command cancels the stop and fails, or with `--force` ends the backup. Letting a failed stop complete later was rejected, because a second `stop` would then succeed without the writes since.

Cost: one more interval for each stop, and a script that must stop needs `--force`.

## Test

`BackupDestinationTest.stopWaitsForTheDestinationAndCanBeCancelled`. `ContinuousBackupTest` has the exit statuses.
