# A failing `credential_process` restarted the metadata leadership

## Symptom

An independent model tester found it. While the process failed on the metadata leader, the leadership restarted every 11 s, so a dead node's timeout never expired and its replicas were not repaired.

## Cause

Once a provider has succeeded, the SDK no longer wraps its exceptions. `S3Store` converted only `SdkException`, so an `IllegalStateException` counted as a defect.

## Fix

Every exception of a call to the SDK is a failure of the destination. A call that hangs no longer delays the next backup either: a stop abandons it, and a `start` to another URL supersedes a hung one.

## Test

`S3StoreTest`.
