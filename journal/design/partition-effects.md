# Replicate effects, and keep transaction state out of RocksDB

## Problem

The budget is about 75 µs of CPU per request over three replicas. Measurements made before this code
put a RocksDB get at 7 to 11 µs and a put at 3 to 9 µs. The plan that we started from had every replica
evaluate each command in log order, and wrote the applied index with each batch. I counted what an
insert of a comment (the row and two parents, so three participants) would cost that way, before
writing anything. These are counts, not timings.

| Design | Gets | Puts and deletes |
|---|--:|--:|
| Every replica evaluates; prepared record, outcome and applied index in RocksDB | 9 | 63 |
| Leader evaluates; the same records in RocksDB | 3 | 63 |
| Leader evaluates; those records in memory, saved by checkpoints | 3 | 9 |

(Per participant and replica: prepared put and delete, outcome put and delete, two applied indexes, and
the one write that matters.) At 3 µs a put, the first two designs spend 189 µs on puts alone.

## Choice

The third. It works only because of the first half: once followers apply blind writes, replaying the
log over storage that is *ahead* of the checkpoint converges, so storage and the applied index need not
be atomic. That removes the applied-index write too. The price:

- Locks are held from evaluation until apply, one replication round, so one row takes about one update
  per round. An overlay of proposed writes would lift that for blind writes, but our updates are
  read-modify-write at the gateway anyway.
- A checkpoint serializes the outcomes of the last 5 to 10 s. They are kept in primitive arrays, and
  followers never build the hash index over them.
- A replica-checksum entry must be ignored during replay, since storage may be ahead of it.

## A no vote is a log entry

My first sketch answered a failed condition from memory, after confirming leadership. That breaks I5:
the gateway reports the abort, a duplicate of the prepare arrives after the condition has become true,
every participant has now voted yes, and recovery commits a statement that the client saw fail. So a no
vote is replicated like any outcome. It costs one entry on a path that is rare.

## Forgetting outcomes without a third message

A commit may be forgotten only when all participants have applied it. An explicit "forget" per
transaction adds a third message to each participant. Instead every prepare carries the range of ids
that its gateway loop has fully resolved; the leader keeps the last range per gateway loop, for all its
partitions. Only what no range covers (the last transactions of an idle or dead gateway) is delivered
again by the partition itself.

The watermark is the hybrid clock *as sampled* 5 s ago on the monotonic clock, not the current clock
minus 5 s. One node whose wall clock jumps ahead drags every hybrid clock along, and subtraction would
then turn every request in flight into "outcome unknown".

The forget entry names how many outcomes the leader examined. Without that count, an outcome applied
between proposal and apply (an old prepared transaction that just resolved) would be dropped unexamined.

## Wait-die with waiters that hold nothing

A single-partition commit holds no lock elsewhere, so it may wait for anyone. But its queued claim
makes others wait for it, and that can close a cycle: old T1 waits for a queued single-partition write,
which waits for older T0, which waits for T1 elsewhere. Each waiter therefore carries the oldest age
among those that it waits for, and wait-die compares against that.

## One number with two meanings gave a wrong sum

A read passes its *observed clock*: a newer version whose vote is at most that value is uncertain. I let a snapshot that is
known to follow every acknowledged commit pass its own timestamp there, thinking that the interval was then empty. It is
not: a transaction can vote here below the timestamp and commit above it. The gateway then moved the snapshot forward but
kept its pins, and read some partitions at each timestamp. One simulator seed in 6,000 showed it, as a transfer total of
607 instead of 600; it needed a scan stalled for over a second by lost messages. Such a snapshot now passes an explicit
CERTAIN, and restarting it violates an invariant.

Reading that code for the same kind of fault found two more, neither seen in a test. A pin taken late could miss the keys of
a dropped index, which have no before-images; dropping now makes earlier timestamps unreadable. And the snapshot's
timestamp came from the gateway's clock, so after a pause it could be later than its catalog version's retirement; it is now
the highest clock of the partitions that accepted the version.

My first fix for the dropped keys made the whole *partition* unreadable at earlier timestamps. The differential run, whose 32
workers drop tables all the time, then lost scans of unrelated tables to 40001. It is now tracked per relation.
