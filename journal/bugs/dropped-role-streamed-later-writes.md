# A stream sent rows that followed its role's removal

Found by an independent model tester.

## How it showed

After `DROP ROLE` or `NOREPLICATION`, the stream sent one more poll, with rows that were written after the acknowledgement.

## Cause

The privilege was checked before the poll's sleep and read.

## Fix

A poll that has read transactions confirms the catalog and checks the privilege before it sends the first.

## Cost

One request for each such poll, and none with the cluster's password.

## Test

`ReplicationTest.streamSendsNothingThatFollowsARevocation`.
