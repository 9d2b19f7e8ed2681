# Continuous DDL starved slow reads by key

Listed by a model's review of the journal. In recorded histories with DDL and faults, reads of about 12,000 keys failed for up to
96 s.

## Cause

One cause is confirmed in the simulator: a read by keys has an uncertain snapshot, which cannot be pinned, so each new catalog
version restarted it. Whether faults add another cause was not separated.

## Fix

After two such restarts the statement takes a certain snapshot, which outlasts its catalog version as that of a scan does.

Cost: from then on the statement needs all partitions.

## Test

`StatementRetryTest.slowReadByKeysFinishesDuringContinuousDdl`, which failed before the fix.
