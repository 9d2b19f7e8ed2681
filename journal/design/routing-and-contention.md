# Finding leaders, and queueing for contended rows

[Row locks](row-locks.md) have since replaced the intents and leases described here.

## Finding a new leader

A paused or isolated leader closes no connection, and a healthy one may hold a request for seconds behind a lock. Service
must resume within a second.

| Option | Verdict |
|---|---|
| A short timeout on every call | Repeats every slow request. Not built |
| Send a request that is 200 ms old to the other replicas too | The first version. Once latency passes 200 ms it multiplies the traffic, multi-megabyte prepares included, and each request searches by itself |
| Ping the other replicas once per partition, and park the requests | Chosen. A test asserts that 50 requests are each sent once after an election, and that a slow leader gets no duplicate |

In the simulator, an insert on all 16 partitions finished 14 ms after a node was killed, and 833 and 834 ms after the other
two faults, a pause and an isolation. The failure timeout is 700 ms of that.

A mistake in the chosen design: pings timed out after 300 ms. A load on an oversubscribed machine got "no reachable leader"
once with every node running. The likely cause, not confirmed, is that a leader that needs longer than that to answer could
never be found again. Pings now stay open for 3 s and are repeated meanwhile.

## Contended rows

Optimistic retries alone can starve a statement. After a conflict, an autocommit statement takes intents on its rows before
it reads again. Measured in the simulator with 40 sessions and 400 increments, all of which succeeded:

| Case | Simulated time | `AcquireIntent` | `AwaitRows` | `Prepare` |
|---|---|---|---|---|
| One row | 1.9 s | 399 | 0 | 799 |
| Two rows, all intents in parallel with wait-die | 2.0 s | 4,912 | 2,158 | 1,196 |
| Two rows, the smallest key first | 2.4 s | 795 | 91 | 1,198 |

Queueing at the smallest key was expected to be faster. It is 20% slower, since it adds a round trip while the first row is
held, but sends a sixth of the intent requests, and was kept for that.

Every statement on a hot row still pays for one refused `Prepare`. Remembering contended keys per event loop would remove it.

## Certain snapshots

REPEATABLE READ and long scans need a timestamp after every acknowledged commit. Asking a majority of each partition's nodes
for their clocks would cost one message per node, but is wrong under stale placement: two lagging replicas of the old
configuration can both miss a commit of the new one. The gateway asks every partition's leader instead. That costs one
request per partition, and needs all of them.

## Leases against intents

32 pgbench clients that each updated the 25 children of one of 40 parents reached 45 to 133 statements/s, with a p99 of
9 s. A first attempt leased the rows that it knew to be contended, while a retry held intents on the others and waited for
those. Each such deadlock lasted until a lease expired. An autocommit statement with several rows now takes no leases and
relies on its retry, which queues at its smallest key: 1,119 and 1,723 statements/s in two runs, with a p99 below 160 ms.
