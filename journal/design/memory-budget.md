# One memory budget for each node

## Problem

Ordinary statements stopped nodes of 1 GB: a SET NULL delete over 12,000 children of 64 kB (a crash loop, since the cascade is durable),
three readers with a fetch size, a dump of 16 kB rows, 300 updates of one 1 MB row, 699 clients that did not read, and a filter of 60,000
terms during an audit. Four pools had shares of the heap that added up to more than the heap. Scans, cascade batches, patches, lock responses
and sockets had none, and were bounded by counts of rows or not at all.

## Options for granting

All were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| One counter, first come | A sort or an idle transaction can stop cascades, and two growing holders deadlock |
| A limit for each class, without a total | The old pools under one name |
| The oldest holder always wins | The oldest is often an idle portal |
| **A share for each class, one overflow holder beside it, and a total** | Chosen. One holder can always finish, and an idle one costs the others nothing of their share |

Work that a client can hold is refused, and work that ends by itself waits. Nothing waits while it holds memory of the same class, except
`COPY`, which the overflow holder resolves. The first 128 kB of a holder are free, so small statements never reach the lock.

## Reads

The gateway does not know a row's size, and "about 1 MiB and at least one row" from 128 partitions is 640 MB with rows of 5 MB. So a limit
must be strict, and an answer may be empty. Retrying with the required size serves lookups, but not an ordered scan, which needs the next row
of every partition at once. Such a page now has keys without rows, and the cursor reads them by key, as it does for an index. A row that is
larger than its page is read twice.

The cause of the crash during an audit is not proven. Every request of a projected scan carried all 60,000 conditions, to every partition, so
they are now limited to 1 kB; the gateway evaluated them again anyway. The workload passed in both runs afterwards, but also in one run of the
commit before this work, and I took no heap dump.

## Results

Three nodes with two event loops each, on a shared machine at a load of 30 to 100 on 32 cores. Single runs: the times say little.

| Workload | Before, 1 GB | 1 GB | 512 MB |
|---|---|---|---|
| SET NULL, 12,000 children of 64 kB | Crash loop | 14 s | 12 s |
| SET NULL, 200 children of 4 MB | | | 23 s |
| 300 updates of a 1 MB row | Two exits | All succeed | All succeed |
| 40 open portals | An exit at the third | All open | With 4 kB rows, the 33rd gets 40001 |
| Dump of 30,000 rows of 16 kB | An exit | Succeeds | Succeeds |
| 1,000 clients that do not read | An exit at 699 | | 29 or 106 are disconnected, most others get 40001 |
| `bench stress`, 48 clients | | Passes | Passes, also with 96 |
| `bench stress`, 200 clients | | Passes | No exit, but fails with 40003 in both runs |

With 48 clients on 512 MB, the live heap was 52 to 126 MB of 205 while 37 to 58 MB were reserved, and the collector took up to three quarters
of a node's time. Arrays of megabytes are the likely cause of that, and of the failure with 200 clients.

Narrow rows, 300,000 of 150 bytes on 1 GB nodes, the best of seven in each of three alternating runs, in seconds:

| Query | Before | After |
|---|---|---|
| `count(*)` | 0.23, 0.26, 0.35 | 0.23, 0.40, 0.28 |
| `sum(length(body))` | 0.46, 0.50, 0.67 | 0.64, 0.74, 0.68 |
| `ORDER BY id LIMIT 100000` | 0.30, 0.33, 0.38 | 0.31, 0.43, 0.40 |
| Join by key, 30,000 rows | 0.21, 0.22, 0.23 | 0.19, 0.21, 0.24 |

So a scan that returns most of a table's bytes is up to half slower on such a small node, probably since a round is 3 MB there instead of 9.

## What went wrong

- The first projection encoded a whole page and repeated that with fewer rows until it fitted. Hashing wide tuples was then 18 to 33% of the
  samples. It now stops at the limit, and merges only short tuples.
- A lock's response carried its row, also in every waiter's poll. Only reading the code showed it.
- The stress test first ran about 10 statements a second. I blamed the collector, but a link also dropped messages at 8 MB, less than the reads
  that one gateway may reserve, and each waited for its timeout. With a larger limit, 200 clients finished 1,900 statements in a run of 40 s
  instead of 1,100 in one of 60 s, refusals included.

## Exits under stress

With 200 clients on 512 MB nodes, a node exited in seed 18 after seven seeds had passed. I suspected a leak across seeds, but seed 18 also stopped a node of a
new cluster, and the live heap returns to about 30 MB between seeds. Dominator trees of three heap dumps showed the queue of loads from the disk instead:

| Dump | Retained by the queue | Cause |
|---|---|---|
| Seed 18 | 75 of 190 MiB | 73 batches held 66 MiB of results that they had discarded after a miss, because the continuation captured the `BatchReader`. A page was a `subList`, which retained the row beyond its limit: one batch counted 20 kB and held 7.5 MiB |
| Seed 18 again | 84 of 162 MiB | Only the total was examined |
| Seed 32, with those two fixed | 65 of 189 MiB, and 33 MiB of pinned reads | 31,105 queued loads, with only 31 MiB reserved on the node |

So the first fix was not enough, although six runs passed with it. I had assumed that the gateways' reservations bound the reads on a leader. But a read stays
queued after its call has timed out, and is sent again after 100 ms if it was in a batch, and again after 3 s.

| Option | Verdict |
|---|---|
| Drop a queued read after the call's timeout | Bounds the age, not the bytes. Not built |
| Drop a read silently when the queue is full | Each refusal costs a timeout of 3 s. Not built |
| **Count waiting reads in the budget, and answer `Overloaded`** | Chosen. The router repeats the read with backoff, so the excess waits at its sender and ends with its deadline |

Afterwards no node exited in 36 runs (seeds 18 to 29, 31 to 43 and 51 to 61), on three clusters with 4 CPUs each on a shared machine. In 36 samples after a full
collection, the live heap was 26 to 102 MiB of 206. The nodes of one cluster refused 300,000 to 760,000 waits each in six runs. The effect on throughput was not measured.

Seed 35 failed its final check: two clients had the expected number of rows, with other values. Exactly two of its SET NULL deletes had reached `cascade_wait`, on the node
of those clients, and the check does not wait for a cascade. That explains it, but the rows were gone before I could compare them. Of the SET NULL deletes that took a second or longer, 24 of 783 took more
than 30 s, and 3 reached 60 s. Before the change, 18 of 209 took more than 30 s, and the slowest 59.5 s. Why they are so slow is not known.

## Counts

| | Removed | Added |
|---|---|---|
| Flow controls | 4: `MemoryPool`, `MessageMemory`, `WriteMemory`, and the 5 ms poll of `WriteQuota` | 2: `MemoryBudget`, and `ReadWindow`, which sizes rounds from it |
| Named numeric constants, without those that moved | 2 | 26, mostly byte bounds where there was no bound |
| Fractions of the heap | 7 | 11 |

So there are fewer mechanisms and more constants. Two mechanisms that were meant to go remain. `PreparedBudget` takes its capacity from the
budget and counts in it, but still chooses the exempt transaction by age: all nodes must choose the same one, and an overflow holder is whoever
came first on each. `LargeCommitQueue` holds no bytes. It orders the retries after such a refusal, which took a load from 39 s to 11 s
(bulk-load.md). I did not measure a version without either.
