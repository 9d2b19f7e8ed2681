# Verify stopped an import's following

## Symptom

An independent model tester found it. While any session of the source had an open write transaction, `verify` stopped all applying. Reading the fix showed a second form: without a free slot in the source, the import restarted without an end.

## Cause

The follower's thread created the snapshot's slot, which waits for running transactions. Its errors ended the follower.

## Fix

Another thread creates the slot, and its error only fails the `verify`. The follower advances to the LSNs that are provably below the snapshot: see [the cutover's design](../design/import-cutover-checks.md).

## Test

`ImportTest.followsWhileVerifyWaitsForAnOpenTransaction`.
