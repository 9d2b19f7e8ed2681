# A reused key preceded the children of its former row

## Symptom

The manual of release 0.4.0 stated it. A write that needed a delayed row's key released that row before its children, so a subscriber that enforces its foreign keys could stop.

## Cause

Such a row has no tombstone, so no writer waits for it, and the stream could not delay a write.

## Fix

The stream waits for the cascade, and sends the transactions from the write to the cascade's end as one, with the children first. Cost: that wait, and up to 32 MiB for each slot.

| Rejected | Why |
|---|---|
| The writer waits | Nothing in the partitions shows that a stream delays the row |
| An error | It would stop every subscriber that checks no key, for an ordinary write |
| Sending the later steps early, and again | A consumer would get deletes twice, and updates of deleted rows |

Joining was rejected before, because a subscriber's table copy can end inside the joined transaction. But the log has the writes of the slots' own row, so the stream knows when a slot is being created, and then does not join.
At first I ended the wait with the cascade's tombstones. They are removed in any order, so the wait also lasts while a delayed row references a released one.

Above 48 MiB of delayed rows, the stream sent the oldest, which is the cascade's root. It now sends the oldest without delayed children, which normally have none left at all (`rootOutlastsMoreDelayedRowsThanFitInMemory`).

**Open.** The old order remains above 32 MiB of waiting transactions, across DDL on their tables, and during a slot's creation. Above 48 MiB of delayed rows the order is likely, but not certain. Both limits need rows on disk.

## Test

`StreamOrderTest.writeThatReusesADelayedKeyIsSentWithTheRestOfTheCascade` and the three tests after it. `childrenPrecedeAReusedKeyAcrossASchemaChange` is an expected failure.
