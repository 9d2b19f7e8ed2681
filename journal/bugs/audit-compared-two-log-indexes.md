# The audit compared replicas at two log indexes

## Symptom

Seeds 4101015 and 4102006 of the scenario `BACKUP` ended with `replica_divergence` in the source cluster. No row differed.
A dump of each replica's hashed bytes differed only in the change log's last timestamp and offset, by one entry of 22 or 37 bytes.

## Cause

The network had duplicated `ComputeChecksum`, so the log had two entries with one id. Each replica answered with the checksum of the last that it had applied.
A retry after a lost response does the same, so `kindb check` of 0.3.0 could report a false divergence, if a write lay between the two entries.
With a held change log the second entry is itself such a write, which is why only these seeds met it.

## Fix

The leader gives each entry a `proposalId`, which the replicas return. The audit compares only the answers of the last, and treats another replica as behind: it asks again with a new id.
Until cluster version 5 the id is 0, and the false report remains possible.

| Rejected | Why |
|---|---|
| A replica keeps its first checksum of an id | One that has restarted, or has loaded a snapshot, sees only the second entry |
| Reporting only a divergence that repeats | It would hide a real one in short-lived state |
| Returning the log index | A follower defers its commands without their indexes |

`AuditorTest.repeatedChecksumRequestIsNoDivergence` repeats the request between the answers of two replicas.
