# Backfill: stale entries, and yielding to clients

## Stale entries

A writer can remove a row's entry between the backfill's scan and its write, which leaves the entry
behind for good. Writing each entry in a transaction with its row would cost a lock and two
participants per row. Confirming every entry afterwards would cost a random read per row. The backfill
instead scans the same ranges again, and confirms only the entries of rows whose version changed. The
full pass runs only after a task was interrupted or the metadata leader changed.

I believed that the random workload tests covered this. Removing the full pass failed 2 of 12 fault
tests, but removing the second scan did not fail the test of backfills under load. `BackfillRaceTest`
scripts both races, and fails without either mechanism.

## Yielding

Three local nodes with two loops, 256 partitions, 10 million rows. Other processes kept the 32-core
machine at a load average of 27 to 60, so only large differences mean anything. The foreground is
`pgbench` with one read and one update by key; latency is for both together.

The first version allowed 16 requests in flight per loop, about 2,200 entries. ADD FOREIGN KEY took
53 s, and 16 connections could not keep up with 300 scripts a second (p50 2.6 s). Small pages alone do
not make work yield: every entry in flight is applied on three replicas ahead of the next client request.

CREATE INDEX for 9 s, with 150 scripts a second on 48 connections, one run per row:

| Pages read at once | Keys in progress | Rows a second | p50 | p99 |
|---|---|---|---|---|
| 4 of 256 keys | 4,096 | 260,000 | 54 ms | 191 ms |
| 4 of 256 | 512 | 210,000 | 24 ms | 97 ms |
| 4 of 256 | 512 | 210,000 | 23 ms | 58 ms |
| 1 of 256 | 256 | 80,000 | 28 ms | 88 ms |
| 1 of 256 | 128 | 100,000 | 16 ms | 34 ms |
| 1 of 128 | 64 | 50,000 | 14 ms | 32 ms |
| No backfill | | | 8 ms | 60 ms |

Rates come from the job's progress, which counts whole partitions. The last row shows the noise.

A fixed 128 keys made the whole ADD FOREIGN KEY take 164 s, mostly with no client to yield to. So the
pace now depends on whether any worker's event loop has sent requests for someone else in the last
1.5 s. With that, the statement took 41 s without clients, and with clients p99 was 27 ms against 16 ms
without a backfill.

## 4,096 partitions, under the mix

Local runs: three nodes with three loops and the generator on 12 reserved vCPUs, while other jobs saturated the other 20
and shared the disk. 10 million children of 1 million random parents. One run each.

The fixed pace broke down here. A 128 KiB buffer holds 3,000 entries, so each request carried one entry, the task was
slow, and the buffer never grew. I stopped that run unfinished. Three changes were made together, so their separate gains
are unknown:

- Buffers go from 512 KiB to 32 MiB, with one array per page instead of one per entry.
- Each destination's entries are sorted as a whole before they are split into requests.
- One window per loop admits reads and writes alike, and adapts to their latency, as LEDBAT does.

| Window | Mix at 5,000 requests/s | Statement |
|---|---|---|
| No clients, 8,192 keys | | 28.6 s, 247 CPU-seconds |
| Target of 10 ms, 64 connections | Fell behind by 9.8 s | 59 s and 63 s |
| Target of 4 ms, 256 connections | p99 35 to 45 ms, and 73 ms in the first 6 s; 16 ms before | Cancelled after 26 s |

My guess that a 10 ms target leaves room under a p99 of 50 ms was wrong. A request makes several rounds, and 64 connections
at 5,000 requests/s need a mean below 13 ms. The two rows also differ in their connections, so they are no clean
comparison. The target is 5 ms. Where a commit takes longer than that, the window stays at 128 keys.

That floor is lower than the old one for small requests, because each is charged 16 keys more: 7 requests of one key run at
once, not 128. I saw the effect only in a last run, at a load average of 79, with one loop a node and 4,096 partitions. The
first tasks were interrupted, probably by their 12 s timeout, and the final pass over 1 million rows was unfinished when I
stopped it after two minutes. A smaller charge should help there, and was not measured.

An interrupted task is costly: the final pass took 33 s, more than the backfill itself, because it reads every row at random.
Confirming only the entries of the interrupted partitions would cut that, and is not built.

## The miss

The profile of the idle run is flat, and 60% of it is RocksDB:

| Part | Share of CPU |
|---|--:|
| Compaction, flushes | 24%, 7% |
| Memtable inserts | 16% |
| Three scans: rows, their recheck, entries | 12% |
| Parent lookups | 3% |
| Raft, the WAL, codecs, sorting, the JVM | The rest |

PostgreSQL sorts once and writes one copy of the index; its standbys replay pages. To match it on 12 cores, an entry may
cost 10 µs on three replicas together, and the RocksDB rows above already take 14. Dropping the recheck would save about
5%. Only ingesting sorted files would do, which needs a complete shuffle before the first write and 4,096 ingestions on
each replica. That was not tried.

## The mix during an index build

`scripts/measure-operations index`, on four CPUs of a busy machine, one run for each row. DDL on another table took a median of 0.6 to 0.7 s in the four runs that had it.

| Build, data | CREATE INDEX, s | p99 before and during it, ms |
|---|--:|---|
| 32 runs decoded at once; 5 million rows, 1,000 requests/s | 27 | 19; 373 |
| The same; 1.4 GB on nodes of 1 GB, 500 requests/s | 54 | 23; 795 |
| The same, at a load average of 155, with the final pass | 205 | 59; 400 to 1,500 in the scan, and 100 to 200 in that pass |
| Three long runs at once; 3 million rows, 500 requests/s | 32 | 40; 885 |
| The same | 21 | 39; 383 |

A flush sorted 32 runs of 4,096 entries in one turn, and I suspected that and the collector's copying of them. Bounding it showed no gain at this noise.
The window cannot fall below one request for each loop, and a request of 256 rows that miss the memory tier is read twice, the second time on the loop. So on few CPUs the build never pauses.
A pause at the window's minimum is the next thing to try, on a quiet machine.
