# Concurrent ancestor walks exhausted the heap

Found by an independent model tester of request histories.

## How it showed

A table had 20,000 narrow rows and two self-referencing CASCADE keys, at a depth of 200. Each of these ended a 512 MB gateway:

- A committed `INSERT` of 1,000 rows, sent again.
- A `DELETE` of 300 rows that deep rows reference.
- 60 sessions that each inserted one NO ACTION reference to a deep row.

## Cause

`AncestorGraph` limited its own node count, and reserved nothing for narrow rows. A statement loaded up to 512 graphs at a time, one for each duplicate or removed key, although only its first violation counts.

## Fix

Walks reserve their ancestors in the [class `ancestors`](../../docs/internals/memory.md#ancestor-walks), for which they wait, so no walk is refused. A statement's later checks give way to its first unfinished one (`CheckGroup`).

That alone left two variants that ended the node. With an open delete of the root, 60 statements waited for its lock with their graphs: those that [do not fit](write-with-many-ancestors-starved.md) now wait between attempts.
And 60 open blocks each held locks on all ancestors, which only their next check counted: those now reserve `write_buffers` at once.

One graph for all checks of a statement was rejected, since it could exceed the limit of 300,000 rows where no single graph does.
So was a reservation that lasts until the locks are granted, since the holder of a lock may wait for that memory.

## Cost

Measured once each, on three nodes of 512 MB on a shared machine. The three cases answer in 0.8, 0.7 and 6.1 s.
Eight concurrent inserts of such references took 2.1 s instead of 0.8 s. A delete that excuses 5,000 references, each with 100 ancestors, took 6.0 s instead of 4.3 s.
A statement that locks over 2,048 ancestors can get 40001 while `write_buffers` is full, as its block's commit already could.

## Test

`AncestorMemoryTest`.
