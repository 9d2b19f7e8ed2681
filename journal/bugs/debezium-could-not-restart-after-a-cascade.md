# Debezium could not restart after a cascade

## Symptom

An independent model tester found it. If its last event was a delayed DELETE, Debezium reported that the change was no longer available.

## Cause

That DELETE has an LSN of its own, earlier transaction, which Debezium stores and compares with `restart_lsn`. That was the LSN of the slot's position, whatever deletes it still delayed.

## Fix

`restart_lsn` is the least LSN of the position and its delayed deletes. A confirmation of exactly a transaction's end now keeps the position before that transaction, which would otherwise have shown the same error under a backlog. Cost: a restart decodes one more batch.

## Test

`StreamOrderTest.restartLsnDoesNotPassADelayedDeleteOfTheLastConfirmedTransaction`.
