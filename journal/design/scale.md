# What broke between 8 and 1,000 nodes

All runs were on virtual machines with a tunnelled network; [Scale](first-release-scale.md) has the hardware and the results. Each comparison
here is one run against one run, on machines whose speed varies, so only large differences mean anything.

## Packets, not requests, bound 48 nodes

The mix saturated at 27,000 requests/s with each JVM at half a core. The tunnel used more CPU than the node: about 13 packets
for each request, at 130 µs each. On three nodes a turn's messages share two connections. On 48 they spread over 47, so nearly
every message is a packet.

| Option | Result |
|---|---|
| 16 small generators instead of 3 large ones. I had guessed that the generators' tunnels were the limit | No change: 26,000 |
| No polling of `kindb.cascades` (below) | 27,700; p50 at 10,000 requests/s fell from 25 to 16 ms |
| A token bucket on each loop's frames, 2,500 a second, with connections in one queue | 38,000 to 44,000, with polling and less data; p50 at 10,000 requests/s rose to 54 ms on cold JVMs |
| The same on eight-core nodes: 6,000 against 9,000 frames a second | Both served 134,000. At 30,000 and 20,000 requests/s p99 was 66 and 78 ms |
| Relaying through the twelve copyset peers | Not built. It doubles the hops, at 1.5 ms or more each |
| Leases instead of leadership confirmation | Not built. Safety would depend on clocks |

The bucket is `--max-packet-rate`. It is off by default, because where packets are cheap it only adds latency. It does not suit 1,000 nodes:
heartbeats wait in the same queue, and one pass over 1,000 connections would outlast the 700 ms timeout.

One slow machine bounds the cluster. With one node of 48 losing up to 57% of its CPU time to its host, loading giant workspaces ran at
about 90,000 rows/s. Nothing moves leadership away from a node that is slow but alive.

## The benchmark did not scale

| Problem | Change |
|---|---|
| Each generator scanned every table before and after a run | The model comes from the seed or from a file. The final scan is split by id range, and still reads every row for each generator: two shares took 5 to 8 minutes beside the audit |
| A giant delete counted its rows with two full scans | It looks up its own keys |
| Percentiles of generators cannot be combined | `--timeline` writes histograms |
| A read of `kindb.cascades` asks all 4,096 partitions, and each generator polled it 20 times a second once deletes exceeded `cascade_wait`. So overload caused more load | The runs raise `cascade_wait`. The view is unchanged; a lookup by key would need one partition |

One 12-node run reported 140,000 violations. I had started the mix with `--unmodified` before the load had ended. Repeated after a
complete load, it had none.

## The audit ran on one event loop

`kindb check` read every row, parent and entry through the loop that received the statement. It now runs in up to 64 slices, on the nodes
that lead the partitions, each with its own snapshot. Every check compares keys within one snapshot, and equal UNIQUE keys share a
partition, so slices need no common timestamp. The caller polls, so a slice on a lost node restarts and an abandoned one stops.

That was not enough: 200 million rows were unfinished after 12 minutes, with each JVM at 0.3 to 0.4 cores and 70% of that in point reads. A slice
sends windows of 256 calls and waits for the slowest of each. 

A sliding window would still make a remote point read for every entry and parent, so I built digests instead. Rows and entries are
scanned where they are, and only mismatched buckets get point reads. Stale entries and writes between the slices' snapshots cause
mismatches too, which cost time but no false finding.

| Version, after the 30-minute run | Result |
|---|---|
| Digests, 16,384 keys a fetch from all of a slice's partitions, beside 24 connections of key lookups | Failed after 73 s with "no reachable leader". Nodes were silent for up to 15 s |
| One partition at a time, 256 entries a fetch, just after a restart of all nodes, alone | Clean in 367 s |

Remote reads had made the loop yield. Local ones do not: several fetches and their parent reads run in one turn. I inferred that from
the code and the logs, without a profile, and the two runs differ in more than the change. The second still logged 550 lost links, for an unknown reason.
Four sampled nodes were mostly idle after two minutes, so a few slow slices probably set the total.

## Joining

Growing to 300 nodes on 36 two-core machines had barely begun after 80 s and was finished after six minutes, with hundreds of lost links on each node. The history check passed, but
719 requests timed out, and 25 cascades were not confirmed within 60 s. The optimizing compiler took 45% of each new JVM's CPU. On 100 machines
without it the same growth took one minute.

That second run also had three changes that came from reading the code, so their gains were not measured:

- A waiting node asked every join address ten times a second, and each answered with a whole image. It now asks one at a time, and slows to once a second.
- The metadata leader compared all pairs of members five times a second. It now groups them by address.
- Each node rewrote its image file ten times a second during moves, and rebuilt all 4,096 routes for each change.

## Partition 1 was the primary of every wide transaction

The first load on 1,000 nodes failed after 110 s. The primary was the lowest partition id, so the participants of every COPY queried one node,
whose machine sent 16,000 packets a second. Their calls timed out, and a missing leader triggers an image fetch: 40 a second from each node, to the
voters and to random members. Within a minute each node had 800 connections.

The primary is now random. Fetches go to a sample of 16 members, at an interval that grows with the cluster. The same load then took 16 s, on 250
machines instead of 100, so the changes' own share is unknown. A primary led by the gateway would open no connections, but a gateway's crash would then
also take the primary, whose successor waits 20 s before it recovers a transaction of that width.

## A giant cascade on 1,000 nodes

| Guess | Test | Result |
|---|---|---|
| The metadata leader is overloaded: its machine sent 17,000 packets a second, and it pushes each revision to every node | Hold revisions without a catalog change for 1 ms per member, and retry as slowly | The same stall. Every machine was saturated, not only the leader's. The change stays, as it bounds the leader's traffic |
| It is the opening of half a million connections: a machine had 13,000 at the peak and 5,300 afterwards | Repeat the delete with the connections open | As slow: 131 s, and already stalled before a zone was destroyed 60 s in |

I then blamed the steps themselves, which was also wrong: see [the congestion journal](cascade-congestion.md).

## The second long run

Commit cea1ff0 held 50,000 requests/s, twice the first run's rate. It has less CPU per request, but the run also had twice the connections
(12,288) and a `cascade_wait` of 25 s, so the shares are unknown. At a mean latency above 120 ms, 6,144 connections cannot carry that rate.

- Packets per request were not reduced. One node sent 4,350 a second: 2,000 frames, 1,040 responses, and presumably TCP acknowledgements.
  With 47 peers and 2,000 frames a second, each hop waits about 12 ms. Favouring the busiest connections would save a fifth of that on paper.
- Trees took 17 to 34 s, nearly all about 20 s. Pacing ends at 15 s, so the pause may stay at its maximum on such loaded machines. Not tested.
- The lookup of the 15 million deleted keys was stopped unfinished after four minutes, and I counted all rows instead. The tables had one row
  more than the models. I had read the models' sizes with `bench mix --phases` on empty input, whose first request is due at once, so each of 16
  generators could send one. I had destroyed their machines before I noticed, so the explanation is unverified.

## Unexplained

- In minutes 6 and 7 of the first long run, nearly every node was silent once, and latency reached 25 s. That build zeroed its row cache on the
  event loop whenever the cache grew; 4c0ebc8 replaced that cache. The second run had no such period.
- The second run had another overload, of 50 s, after one of its six restarts. Peers logged 75 losses of their links to the restarted node
  within 30 s. It may take its leaderships back while its JVM is too cold to serve them.
- On 300 nodes, 13 of 9,319 history reads exceeded 15 s. Those inspected were of families with hundreds of keys, during 6,000 moves a minute and continuous DDL.

## The simulator at 1,000 nodes

`--added-nodes 997` exhausted heaps of 5 and 7 GB, and 497 one of 4 GB. I blamed the square of the node count, since each node has its own image and connections, but 500 nodes had only 0.8 GB in use at first.
The log showed the other factor: a seed cuts the power of the whole cluster several times, and a stopped process stayed reachable from its pending timers. Those are now cancelled, which leaves the trace as it was. I did not measure that change by itself.

With 15 GB, seed 1 then ran through 16,000 restarts, and passed its workloads' checks, the audit and the change log's check in about 17 minutes. In the slot's check the heap was 99% full, and I stopped it after 15 more minutes. What filled it is unknown.

`ClusterSizeBenchmark` first ran four periods of 100,000 requests, and the frames of a request grew from 12 to 17 at 48 nodes. Presumably the inserts had lengthened the lists, so it now runs one short period.
