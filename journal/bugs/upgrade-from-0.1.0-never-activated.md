# After an upgrade from 0.1.0, the metadata leader failed for ever

Found by an independent model tester (operator tools), in unreleased code. The fix for [a cascade of 0.1.0](delete-ignored-cascade-of-release-0.1.0.md) caused it.

## How it showed

Release 0.1.0 was stopped during a cascade of 100,000 rows. After the upgrade, the metadata leader logged an internal error every 5 s, version 4 was never activated, and every cascading delete hung.

## Cause

The command that activates version 4 carried a flag of version 4 for the unfinished cascade, but a command is encoded in the version before it. The fixture's cascade was so short that the flag was always clear by then.

## Fix

The flag is gone. Version 4 is activated only after the old cascades have ended.

## Cost

After an upgrade from 0.1.0, the activation also waits for every partition to answer once.

## Test

`ReleasedDataTest.activatesTheLatestVersionAfterALongCascadeOfFormatVersion1`, with a new data directory of that release.
