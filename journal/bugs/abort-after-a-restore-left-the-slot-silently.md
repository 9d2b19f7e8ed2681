# An abort on a restored cluster left the source's slot without a warning

## Symptom

An independent model tester found it. After the loss of the original cluster nothing dropped the slot, so the source kept its WAL.

## Cause

A restored cluster must leave the slot to the original, and returned an empty warning.

## Fix

It prints the statements that drop the slot and the publication.

## Test

`ImportTest.backupHasNoPasswordAndItsClusterLeavesTheSourceAlone`.
