# A node in 512 MB

## Problem

`--memory` must bound the whole process. The first split gave 40% to the heap, a third of the heap to uncommitted
writes, and two thirds of what remains after 224 MiB of JVM overhead to RocksDB.

Loading into 4,096 partitions on three 512 MB nodes with one loop each, two nodes ran out of heap after 126,548 rows. The survivor's
histogram showed 120,000 prepared rows with their index entries and locks. My mistake was to treat the write budget as
the node's whole cost of writes. It limits a gateway's own clients, but each of three nodes also replicates the prepared
writes of the other two.

## Options

| Option | Verdict |
|---|---|
| An eighth of the heap instead of a third | Also shrinks the largest transaction of big nodes by that factor. Not built |
| Take the shares from the heap minus 128 MiB | Chosen: the write budget falls from 68 to 26 MiB at 512 MB, and changes little on big nodes |
| Replicas vote no when their prepared bytes exceed a budget | The real bound, since it holds for any number of gateways. Not built yet |

## Result

The same cluster loaded 340,114 rows, then served the mix at 1,000 requests/s through an orderly restart of one node,
with no wrong answer. Peak resident memory was at most 426 MiB. The restart took 0.4 s to stop and 6.7 s to serve again;
p99 over the 35 s run was 1.1 s. The machine was overloaded by other work, and I did not find out how much of that
latency belongs to the restart.

## Oversized input

I sent 27 oversized queries to a 512 MB node with one loop, while a second connection repeated `SELECT 1` and recorded its
longest wait. The machine was shared, and each figure is one run. Most were refused at once. These were not:

| Query | Before | Change | After |
|---|---|---|---|
| INSERT of 900,000 rows in VALUES, within the stated limit | Heap exhausted | The token limit covers a whole query, and follows the memory | 54000 in 0.16 s |
| 700,000 statements in one query | Loop stalled for 8.3 s | The same limit; long texts are parsed on a worker; the loop yields every 64 statements | 54000; longest wait 0.02 s |
| JSON array of 3,000,000 numbers | Stalled for 4.9 s | 1,000,000 tokens | 54000; longest wait 0.86 s |
| `SET statement_timeout` and a slow statement in one query | Never cancelled | The timer restarts for each statement, as in PostgreSQL | 57014 |

A limit on each message does not bound their sum, so large messages also reserve from one budget per node. Of ten concurrent
31 MB queries, one ran and nine got 40001. Planning and evaluation still run on the loop: an INSERT of 30,000 rows held it for 0.23 s.
