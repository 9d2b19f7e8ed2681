# Catch-up and repair under load

## Problem

On 48 machines, a node's return raised the cluster's p99 to 5 s. Four things in the code could contribute:

1. A receiver applied up to 4,096 old entries of each peer in one iteration of its loop.
2. A sender read each old entry under the lock that every WAL sync takes.
3. A snapshot was written key by key on the event loop, at no limited rate.
4. The 256 MiB of retained WAL covered about five minutes, and after five minutes the node's replicas were repaired anyway. Either made it copy all its data.

## Changes

| Change | Alternative | Why not |
|---|---|---|
| The receiver applies a batch as background tasks of 128 entries | Small batches on the wire | One batch is in flight, so a distant zone would get 4,000 entries a second |
| Workers write SST files, which RocksDB ingests | Write batches on a worker | They still fill the memtables of the clients' writes. They remain below 1 MiB, since an ingestion stops all writes for a sync of the manifest |
| The receiver builds those files from the existing chunks | The sender ships SST files | It needs a new wire format and a second path during an upgrade. `GroupLoader` is where it would attach |
| Catch-up gets a quarter of a worker's time, between 4 and 32 MiB/s for each loop | A fixed rate | No rate suits both a small node and a repair of 32 GB in ten minutes |
| The group that lacks the least goes first | Round robin | No group finishes unless the catch-up outruns the writes of all |

I assumed that this order alone makes a catch-up end. It does not for a busy group: the entries that arrive during a batch are committed and evicted, and need another batch, for ever.
The log now keeps 64 KiB of new payloads while the last batch is in flight.

Chunks are not pipelined. Eight transfers of 128 KiB at a round trip of 4 ms allow 250 MB/s, which is above the limit under load.

## Measurements

Release 0.3.0 against a build with these changes and without the warm-up of starting nodes. Nodes had one loop and 2 GB, with 64 partitions. All nodes and the generator shared three CPUs of a machine whose load average was 50 to 70, so latencies are rough.

Without clients, 3 million rows, one run each:

| | Before | After |
|---|--:|--:|
| A fourth node receives 48 replicas, s | 33 | 15 |
| Its CPU time, s: event loop; process | 13.2; 37.8 | 4.9; 17.0 |
| Its store afterwards, MB | 472 | 323 |

Under the mix at 1,500 requests/s, 2 million rows on a tmpfs, two alternating runs each. The steady p50 was 3 to 4 ms:

| | Before | After |
|---|--:|--:|
| Join, s | 29; 28 | 40; 42 |
| p50 meanwhile, ms | 18; 18 | 9; 11 |
| p99 meanwhile, ms | 100; 141 | 59; 100 |
| Requests above 50 ms | 3,559; 4,497 | 798; 2,198 |
| p99 of the 6 s after a pause of 30 s, ms | 100; 71 | 84; 84 |

So a join takes longer and disturbs less, and a short catch-up shows no difference. Two more pairs of runs used a disk that other programs kept busy:

- At 1,000 requests/s the new build was worse: p99 200 against 119 ms in a join, and 336 against 100 ms after a restart. It was also worse while the node was down, at 71 against 35 ms.
- At 3,125 requests/s both were overloaded before any fault.

In the 30 s after a restart from a 55 s outage, the returning node spent more than half of its CPU time outside its loop. So catch-up is probably not the main cost of a short outage. The lock of item 2 matters only with cold reads, which were not measured.

## Returning after the dead-node timeout

The WAL is now retained up to half of `--memory`, because the heap holds eight bytes for each entry. That is 4 GiB on an 8 GB node, where 30 minutes at the customer's rate are estimated at 1.5 GB. It is useless if the repair has removed the node from its groups.

| Option | Assessment |
|---|---|
| A timeout of over 30 minutes | Simple, but every lost node leaves its partitions with two replicas for that long |
| Add the removed replica again, and send it the log | It would apply its own removal, and erase itself |
| The repair demotes the dead voter to a learner | Chosen. Retention and catch-up then need no new code |

On its return the planner starts from the voters before the repair, so the node gets exactly its old partitions. A replacement has no log from before its snapshot, and sends a snapshot where it leads:
3 of 24 partitions in `ReturnAfterRepairTest`. Keeping replacements from leading would avoid that, but unbalance the leaders for an hour.

One test failed: a node that knew no current member now had leaders, as a learner, and so no longer reported its isolation. Only voters count for that.
