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

## The miss

PostgreSQL 15 adds the same key in 9.1 s, on one copy and without an index; the index takes it 5.2 s
more. KinDB writes 30 million entries through Raft and RocksDB's memtable, and `RocksDB.write` was the
largest item of the loops' profile. Sorting the entries and ingesting files on each replica is the
obvious next step, and was not tried. If the reverse index exists already, only validation runs.
