# `backup start --force` succeeded although the backup could not continue

## Symptom

An independent model tester followed the procedure for a truncated WAL, after the backup had archived the lost end. `backup start --force` exited with 0, and nothing was archived afterwards.
A disk copy of a cluster whose backup has since grown shows the same. The output had the same warning as after a successful start.

## Cause

The command waited only for an open range, which a copy's state already has. It returned before the coordinator had compared the destination's index with that state.

## Fix

A forced start also waits until the backup is no longer delayed, and fails after 60 s with the coordinator's error, as any start does. A start without `--force` is unchanged, since it may only set the retention.

## Test

`ReleasedBackupTest.upgradedClusterUndoesTheDeleteAndContinuesTheBackup` checks that the command outlasts the refusal. With a grown backup on a real node, it now exits with 1.
