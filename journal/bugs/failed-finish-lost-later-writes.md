# A failed finish lost the source's later writes

## Symptom

An independent model tester found it. `finish --reverse-slot` failed on a used name. The application wrote the source again, and the repeated `finish` succeeded without those rows. An interrupted command had the same effect.

## Cause

The node dropped the source's slot before the command created the reverse slot, and also served a request whose command had ended. In the state `drained` nothing looked at the source.

## Fix

The node runs every fallible step, including the reverse slot, before the drop, and only while the command still waits. A command that finds the import drained by another compares all rows before it opens the tables.

Cost: that command must reach the source. See [the cutover's design](../design/import-cutover-checks.md).

## Test

`ImportTest.keepsFollowingIfTheReverseSlotCannotBeCreated`, `requestOfAnEndedFinishDrainsNothing` and `finishAfterAnEarlierDrainComparesAllRows`; `ImportFaultTest`.
