# A large migration invalidated every slot

## Symptom

An independent model tester found it. Two blocks of 100 `CREATE INDEX` lost an idle slot, and one of 300 `ALTER TABLE` a connected one. `wal_status` did not show it.

## Cause

Each command of a block repeats the block's whole rollback, so the metadata log grows quadratically. Above 16 MiB it released its oldest hold.

## Fix

A slot needs only catalog versions. The log now reduces its oldest commands to those, as deltas, and keeps the hold. The deltas [at first](catalog-changes-invalidated-a-slot-on-an-empty-disk.md) had a limit of 32 MiB. The probe of idle slots also asks the metadata group.

## Test

`ReplicationSlotTest.idleSlotOutlastsALargeMigration`.
