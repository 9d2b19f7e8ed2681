# A tree of memory accounts, and a governor of the real heap

## Problem

Clients could halt a node of 512 MB in at least seven ways: 5,500 sessions with one setting each, 800 pipelines, a few hundred statements that waited
for a lock, concurrent large arrays, one `jsonb` parameter of 28 MB, 105,000 released advisory locks, and 930 idle sockets under a descriptor limit of 1,024.

The [first budget](memory-budget.md) had 20 flat classes. Each reservation had 128 kB free, to keep small statements off the budget's lock, and one message of any
size always fitted. Each repair added a case: a class outside the total, a wait that only sessions without locks could use, parameters that their message covered.

## Accounts

The options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Count the first 128 kB in the old classes | A lock for each statement, and a `SET` fails whenever a sort fills the budget |
| A base reservation that covers an ordinary statement | 128 kB admit 600 connections on 512 MB. By heap histograms, an idle connection takes 4.2 kB, and an `UPDATE` that waits for a lock 12 kB more |
| Connections keep spare credit | Idle connections hold it |
| **A base of 8 kB, spare credit for each event loop, and a reserve for the first 512 kB of each connection** | Chosen: 4,505 connections on 512 MB and 11,059 on 1 GB, and no lock in a small statement |

Nine classes lost their shares and overflow holders, and remain as labels with a limit for one holder. Three things did not fit the plain tree:

- Uncommitted writes stay a pool, since `COPY` waits for them, and growing waiters need an overflow holder.
- Idle sessions could fill the whole budget for ever, so their state has a node-wide limit. A ceiling on total usage instead would refuse a `PREPARE` during any large scan.
- Read rounds first shrank with the node's free memory alone. `SubqueryOrderTest` could then get small rounds only together with refusals, so they follow the bytes of all scans again.

The cost: statements that used to wait for `syntax_trees` get 40001, and a 512 MB node accepts messages of 11 MB instead of 32 MiB.
I did not compare throughput before and after.

## Reading the heap

In OpenJDK's `g1MonitoringSupport.cpp`, the young collector has the old generation as a pool that it does not always affect, and by JDK-8196719 that pool's
`getCollectionUsage` changes at mixed and full collections. So a usage threshold on it misses a heap that fills by promotion. `GcInfo` has all pools after every pause, but includes old garbage.

| Signal | Verdict |
|---|---|
| Usage after any collection | An upper bound, so it would end sessions for garbage |
| Usage after concurrent marking | Marking frees only regions that are entirely dead, and paused clients cause no mixed collections. Not built |
| **Usage above 85% triggers a full collection, whose result decides at 75%** | Chosen. The price is a pause, which I measured on no heap above 410 MiB |

Under pressure, open transactions continue and new ones wait. That needs no recognition of `COMMIT` in the protocol layer, and finishing transactions is what frees memory and locks.
The first version also refused credit for messages that had already been read, so a short pipeline got 40001 instead of waiting. A unit test showed it.

Three nodes with one loop each, on three shared CPUs, with 513,000 rows. The figures are the highest usage after any collection up to that phase. No full collection ran.

| Phase | 512 MB, heap of 206 MiB | 1 GB, heap of 410 MiB |
|---|--:|--:|
| Load | 110 | 149 |
| Saturated mix, 90 s | 110 | 179 |
| Cascade of 500,000 rows under the mix | 110 | 212 |

## What real nodes showed

I ran 31 kinds of heavy clients against single nodes, once or twice each: sessions, settings, `jsonb`, arrays, blocked statements, pipelines, `COPY`, cursors, prepared statements, sorts and slow readers.
I had expected the governor to catch whatever the accounts missed. It catches growth over time, but all three exits came within one step of a loop:

| Workload on 512 MB | Cause | Fix |
|---|---|---|
| Two loops each cast a computed string of 16 million characters to `jsonb` | Temporary copies were bounded for each loop, and not reserved | Five bytes a character are reserved before the call |
| 16 loops each split a stored text into a million parts | The same | 40 bytes an element |
| 16 loops each parsed 45,000 constants | The same | The pool `parses` |

"One at a time on each event loop" is no bound, since the loop count follows the cores and not the memory.

The governor did its job where an estimate was wrong. 1,000 blocked updates with 1,700 literals each shared one template, so only the first counted. The node ended 584 sessions and
survived. Literals now count, and the same load gets 40001 instead. 1,000 pipelines of 7,000 trivial statements cost 12 sessions. They also stalled the loops for seconds, so a connection now yields after 256 messages.

## Descriptors

The limit was checked in each new channel's own loop, where accepted sockets can queue. It is now checked on the accepting thread, and covers unauthenticated sockets of the peer port.
Storage and peers have a reserve, but no limit of their own.

## Advisory lock erasures

A retry for each key [had been reverted](../bugs/sigterm-left-advisory-locks-held.md). One FIFO queue with 64 slots would not do either: each attempt at an unavailable partition takes 10 s, so
1,000 buckets there would block the rest for 150 s. The queue therefore has shards within partitions, each with one commit in progress that erases all queued holders of a bucket.
Beyond 131,072 holders on a loop it drops new ones. That is safe: such a key only counts as held while its node is stopped.
