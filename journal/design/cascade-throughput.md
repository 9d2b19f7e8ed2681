# What a cascaded row costs, and who waits for it

The timings before "The roofline" are single runs on 12 vCPUs of a machine that other jobs loaded heavily (load average 35 to 75 on 32
vCPUs), three nodes, 256 partitions. They show directions, not sizes: PostgreSQL took 12.7 s for the same tree under
those conditions. The alternating runs on a quiet machine are in `journal/design/postgres-comparison.md`.

## First version: every deleted row was a tombstone

A row with an entry in another partition stayed a tombstone until that entry was removed. The 500,000-row tree took
12.8 s, and other tenants were served at 265 requests/s of 2,000 offered. The profile was flat, so I counted instead.
A comment cost a share of one step entry, but also a whole log entry to remove its author entry and another to remove
its tombstone: the 5 ms that removals lingered collected about one per destination. And only step *evaluation* was
throttled. The work that it caused on followers and on other partitions, several times larger, was not.

## Changes, in order

| Change | Result |
|---|---|
| A leaf leaves no tombstone. Its remote entries go to a replicated queue and are removed in rounds. Runs of 4,096 or more entries are deleted as a range. At most 256 steps per loop are in replication | **Worse: 167 s** |
| A step request is answered within 1 s, started or not; the window shrinks from 32,768 to 32 steps per partition; steps wait for company while many are in flight; 4 loops a node instead of 2 | Tree 10.0 s when idle |
| Huge pages and the value cache (see `mix-cpu.md`) | Tree 7.6 s under traffic, all of which was served (p99 291 ms); 1,000,000 direct children 7.1 s |
| Rows of a batch read with one multi-get; 2,048 steps in replication on a loop that serves no reads | Direct children 3.9 s; tree 6.3 s when idle |

The 167 s was congestion collapse, and my own doing. Pacing moved the queue from the sockets into the scheduler. With
32,768 steps per level, on three levels and six loops, it held more than 3 s of work, which is the router's timeout.
Every request was then sent again, and queued behind its own first copy. The router also took the long polls for
silence and pinged all replicas, which showed as 9% of the CPU. The lesson: a queue behind an RPC needs its own
deadline, shorter than the caller's.

Dropping the leaf's tombstone is safe because entry keys include the reference id. The pending removal cannot hit an
entry of a re-inserted row, so it has no reason to block that insert. It also removed a log entry type: the record
that a tombstone's steps are done is now the removal of the tombstone itself, which queues its UNIQUE entries.

## Yielding to clients

A limit on steps in replication bounds queues, but still lets cascades take every idle cycle. In the demo (five and
six nodes on 16 vCPUs, 640 requests/s) the loops were then descheduled for long periods, and clients saw a p50 of 1,810 ms
during the giant delete. I considered pausing by commit latency, and rejected it because a slow disk or network would
throttle cascades for no gain. Instead, a cascade that is between 100 ms and 15 s old pauses for six times the wall time
that its last batch took to evaluate. The next demo run had a p50 of 6.6 ms and a p99 of 96 ms, and the cascade took 12.1 s
instead of 13.9 s. The machine was also less loaded in that run (its steady-state p99 was 6 ms, against 28 ms).

## Tried and dropped

- RocksDB's `memtable_insert_hint_per_batch`, for the sorted deletes of a step batch. A node halted at start-up with
  "two consecutive TryAgain in WriteBatch handler". The cause was a batch with a range deletion; the hint is now used
  only for batches without one.
- Trusting `multiGetAsList`: it returns a list of values, with no status for each key. A failed read taken for an absent
  row would skip a step and leave an orphan, so each absent key is confirmed by a get.

## The roofline

Unit costs are from `storage.md` and the profiles: a get in a sorted multi-get 2 µs, a seek 8 µs, a memtable delete in a
sorted batch 1 µs and a put 2 µs, an entry of a long scan 0.7 µs, a log entry with its messages about 40 µs. Writes count
three times.

| Work | 1,000,000 direct children | Tree of 500,000 |
|---|--:|--:|
| Entries scanned | 1,000,000: 0.7 s | In the seeks |
| Seeks, one per child range | None | 241,000: 1.9 s |
| Rows read, one per step | 1,000,000: 2.0 s | 860,000, of which 360,000 for SET NULL: 1.7 s |
| Rows deleted | 1,000,000: 3.0 s | 500,000: 1.5 s |
| Entries deleted | 31 ranges | 860,000: 2.6 s |
| Rows rewritten by SET NULL | None | Up to 360,000: 2.2 s |
| Log entries, at 256 of cost each | 3,900: 0.2 s | 5,000, and 3,400 for cleanup: 0.3 s |
| CPU; per descendant | 5.9 s; 5.9 µs | 10.2 s; 20 µs |
| On 12 cores | 0.5 s, but the scan alone takes 0.7 s | 0.85 s |

PostgreSQL deletes the direct children in 0.5 s on one core: it marks heap tuples, and leaves the indexes and the space to
vacuum. Three replicas that each write a deletion per row cannot halve that on 12 cores.

## Second pass

"Local" figures are single runs with 9 loops on 9 vCPUs of a machine at load average 50 to 80, on a fresh JVM. They show
directions only, and the changes of one row were not timed separately. "Quiet" is 12 cores of an idle machine, also single runs.

| Change | Evidence |
|---|---|
| Before | Local: tree 9.1 s, direct 3.8 s. Profile of the tree: JIT compiler 27%, RocksDB writes 12%, collector 10%, gets 6% |
| Steps packed in one array; the receiver merges senders and sorts; a leaf window eight times larger; first entries passed to the driver; a repeated step attaches to its tombstone without a lock or read | Local: tree 6.4 s (3.6 s the second time in that JVM), direct 3.0 s. The driver's second seek left the profile |
| Before-images stay encoded until a read needs them | Local: the collector fell from 11% of the direct profile to 2%, and the history's tree map left it |
| A worker thread reads a long range ahead (timed with the previous row) | Local: direct 2.5 s. The root's loop had spent about 1 s in the scan, besides its share of the steps |
| The linger follows the cascade's age instead of a fixed 50 ms; a row's delete and SET NULL in one batch no longer cost a 20 ms retry; 1,024 steps in replication instead of 256; cleanup shares log entries | Quiet, mix at 40,000 requests/s: `delete_workspace` p99 27 ms (all requests 10 ms). It had been 50 to 100 ms (others below 35 ms), but other parts changed too |
| The pause follows the loop's turn length instead of a fixed factor of 6 | Quiet, at 20,000 requests/s: direct 1.3 to 1.8 s with p99 20 to 46 ms, against 1.2 s idle. It had been 6.7 s |
| Batches bounded by cost instead of count; deepest steps first; a backlog is paced from its start | Aimed at the tree's p99 of 104 to 154 ms (quiet). Local runs could not separate it from noise |
| A pause of up to 20 times the evaluation instead of 8, adjusted by multiplication, above turns of 2 ms | Quiet, with the previous row, at only 10,000 requests/s: the tree's p99 was still 103 to 117 ms. **Neither change fixed it** |

### What did not help

- **Postponing SET NULL.** A workspace's users are deleted first, so most comments are rewritten and then deleted. I made a large
  range wait for its siblings if it might null rows that they delete (commit 90ed5d0), and expected 20%. Quiet, idle: 1.6 to
  2.1 s with it, 1.7 to 1.8 s without. Under traffic: 4.4 s with it, 3.5 s without. Each saved put became a stale entry, which
  is replicated, sent and deleted out of order, and the phases ran in series. Removed.
- **A window four times larger:** tree 1.6 and 1.8 s, direct 1.17 s against 1.28 s. Not worth the memory.
- **Other turn limits.** With 1 ms and 512 steps in replication, the tree took 4.3 s with p99 154 ms; with 8 ms and 2,048, 3.3 s with
  p99 502 ms. So the tail was not the cascade's share of the loop. A local log of the collector showed pauses of 20 to 40 ms four
  times a second during the tree.
- **Back-off after an outage** was my suspect for cascades that took over a minute in a fault run. There is none: steps are sent
  again after 20 ms. `LargeCascadeTest` takes a majority away for 70 s, and the cascade must end within 3 s of its return.

### The tree's tail

Locally, ZGC lowered the p99 from 196 to 134 ms and left the p50 near 20 ms, so collector pauses are only a part. The cores stayed
nearly saturated with the widest pause. The pause covers evaluation alone: not the followers' writes, the driver, the cleanup, or the
JIT compiler, which was 27% to 40% of a process's first tree. The measured trees under traffic were each the first in their process.
A trace of turn lengths found the cause: see [tail latency](tail-latency.md).

### Large and small nodes

10,000,000 direct children took 5.1 µs each, against 3.1 µs for 3,000,000, on 2 GB nodes of the loaded machine. I did not find out
whether the load or the larger store caused that.


On three 512 MB nodes of the loaded machine, 1,000,000 direct children took 5.9 s and a chain of 10,000 rows 32.5 s, with at
most 420 MiB resident. At half that load average they took 2.7 s and 17.9 s. A chain takes one replication round per row.

## Not tried

- (Since built: [a co-located subtree inside one log entry](colocated-cascades.md).)
- Sending a row's steps once leadership is confirmed, before its deletion is durable. It saves one sync per inner level.
- Splitting the scan of one range among the followers. One thread's scan bounds a direct delete on any number of nodes.
- Relaying steps through a few nodes. Every loop sends to every partition, so on 1,000 nodes a request carries about one step and
  every pair of nodes exchanges packets (see `first-release-scale.md`).
