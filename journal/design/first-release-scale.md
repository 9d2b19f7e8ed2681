# Scale in release 0.1.0

These runs describe release 0.1.0. [Performance](../../docs/performance.md) has the current figures.

KinDB has run with 200 million rows on 48 machines, and with 1,000 nodes on 250 machines. No run showed a wrong
answer. It holds 2,000 deletes/s on 48 nodes, but misses the latency limit by far, and most other speed targets.

| Case | Target | Result |
|---|---|---|
| 30 minutes of mix, moves, DDL, giant deletes and power losses on 48 nodes | 2,000 deletes/s | Held |
| Latency in that run, outside failovers | p99 50 ms | Missed: 4.5 s, or 566 ms without one 50 s overload |
| Tree of 500,000 in that run | 60 s; goal 5 s | 17 to 34 s |
| `kindb check` afterwards | Clean | Clean, in 367 s |
| Tree of 500,000, and 1,000,000 direct children, idle | 1 s | Missed: 3.8 and 6.4 s; 1.4 and 2.8 s |
| Growth from 48 to 300 nodes under load | History check passes | Passed |
| Metadata-only change on 300 nodes | 1 s | 0.31 to 0.53 s |
| Throughput from 12 to 48 nodes | 80% of linear | Missed: 58 to 78% |
| Peak on 48 eight-core nodes | 20,000 deletes/s | Missed: 5,400 |
| Giant cascade on 1,000 nodes | 60 s | 25 and 28 s, but other requests queue for 10 s or more meanwhile |

## Hardware and method

The machines are AMD EPYC virtual machines on shared hosts, with 4 GiB for each core. Their speeds differ by up to a
factor of two, and the slowest limits a cluster. **The network is tunnelled through the machines' own cores.** An idle
round trip takes 3.0 ms (p99 6.5 ms), and a packet costs about 130 µs of CPU. A request makes several round trips in
sequence, so no trial on 12 to 48 nodes met the 50 ms limit, even at 1,000 requests/s. The figures may not carry over to a physical network.

Every cluster has 4,096 partitions, three replicas in three zones, and the scattered layout. Each figure is from one run,
unless several are listed. [Benchmarks](../../docs/benchmarks.md) defines the mix. Generators run on their own two-core
machines, with a `cascade_wait` of 2 s or more, so a delete's latency includes its cascade. Giant deletes use 60 s.

```sh
bin/kindb node --data-dir "$DIRECTORY" --advertise "$HOST" --join "$SEEDS" --zone "$ZONE" --max-packet-rate 2000
bin/kindb bench load --hosts "$HOSTS" --rows 200000000 --schema-only
bin/kindb bench load --hosts "$HOSTS" --share "$I/4" --connections 24
bin/kindb bench giant-series --hosts "$HOSTS" --count 30 --phase load
bin/kindb configure --host "$HOST" --moves-per-minute 36

# Concurrently:
bin/kindb bench mix --hosts "$HOSTS" --share "$I/16" --rate 50000 --duration 1800 --connections 768 \
  --unmodified --model-file model --skip-scan --timeline "timeline-$I.csv"
bin/kindb bench giant-series --hosts "$HOSTS" --count 30 --phase delete --period 60 --set cascade_wait=60s
scripts/change-schema --host "$HOST" --count 32 --period 58

scripts/summarize-timelines timeline-*.csv --failover "$START-$END" --plot day.png
```

`scripts/start-nodes` starts several nodes on one machine.

## Thirty minutes on 48 nodes

Commit cea1ff0; two cores a node; 200,266,375 rows, and 32 giant workspaces. Four machines whose hosts took 15 to 35% of
their CPU time were replaced beforehand.

| Event | Amount | Result |
|---|---|---|
| Mix | 90 million requests; 2,000 deletes/s of 2.8 rows | No wrong answer. The slowest of its cascades ended 33 s after its delete was scheduled |
| Joins | 5 nodes, 1,057 replicas moved to them | 35 a minute on average; 24 to 27 in the first minute and the last two |
| Schema and constraint changes | 32 | 2.2 to 32 s, median 8.3 s. A change waits for a running giant cascade |
| Trees of 500,000 | 30 | 17 to 34 s, median 20 s |
| Power loss, silent for 30 s | 6 machines, one a metadata voter | Requests on connections to that machine waited for the client's 30 s timeout |

![Latency over the 30 minutes](../images/scale-day.png)

| Period | Seconds | p50, ms | p99, ms |
|---|--:|--:|--:|
| Failovers: 45 s from each power loss | 270 | 119 | 1,345 |
| All other time | 1,530 | 100 | 4,525 |
| Of that, the overload in minute 29 | 50 | 2,691 | 10,763 |
| Of that, the rest | 1,480 | 100 | 566 |

The overload began 15 s after the sixth machine restarted. Its links went down repeatedly, and requests queued in the generators.
Deletes that a constraint change held back are included above, not separated.

| Final check | Result |
|---|---|
| `kindb check`, after a restart of all nodes with the audit of 30c1232 | Clean, in 367 s. Links between nodes went down meanwhile, so expect it to disturb traffic at this size |
| Rows in all tables, against the generators' models | 200,994,101 against 200,994,100. The command that counted the models may itself have inserted a row; that was not confirmed |
| Each row against the model | Not run |

## Idle cluster with 200 million rows

The deletes ran on the 53 nodes after that restart and audit, with the packet limit.

| Measure | Result |
|---|---|
| Load | 443 s, 450,000 rows/s |
| Tree of 500,000 | 6.4 s, then 3.8 s |
| 1,000,000 direct children | 1.4 s, then 2.8 s |

## Throughput

These trials predate the run above, and were not repeated. No rate is *sustained* in the sense of the 50 ms limit. The table gives the highest offered rate that left no growing queue, and the rate served
under overload. Trials last 10 to 12 s, and generators start them up to 12 s apart, so the second figure is an upper bound.
Latencies are the median generator's.

| Nodes | Rows | Held, requests/s | Deletes/s | p50, p99, ms | Overloaded, requests/s | Share of linear: held, overloaded |
|---|--:|--:|--:|--:|--:|--:|
| 12 two-core | 1.9 million | 13,000 | 520 | 47, 229 | 16,000 | |
| 24 two-core | 3.7 million | 20,000 | 790 | 49, 140 | 32,000 | 77%, 101% |
| 48 two-core | 220 million | 30,000 | 1,200 | 99, 410 | 49,000 | 58%, 78% |
| 48 eight-core, 10,240 connections | 10 million | 80,000 | 3,190 | 53, 170 | 134,000 to 156,000 | |

The two-core rows are commit f2ff153 with `--max-packet-rate 2000`. The last is 907aa55 with two loops and a limit of 6,000 (9,000 for
156,000). At 134,000 requests/s it served 5,400 deletes/s with a p50 of 68 ms and one and a half cores in each JVM; the
connections, each with one request in progress, then bound the rate.

![Latency by rate](../images/scale-rates.png)

Without a limit, a node of 48 sends about 13 packets for each request, and the two-core cluster saturates at 27,000 requests/s with half
a core in each JVM. The limit raises that by half, and adds latency at low rates.

## 300 nodes

Commit f5a94cb; three nodes on each of 100 two-core machines; 1.9 million rows. The nodes ran with
`KINDB_JAVA_OPTIONS=-XX:TieredStopAtLevel=1`, because many new JVMs on one machine otherwise spend its CPU on compilation.

| Measure | Result |
|---|---|
| From starting 252 nodes to no pending move, at 6,000 moves a minute | About 60 s |
| `bench history` for 200 s, across the growth, with 78 rule changes | Passed: 1,989 families. 13 reads exceeded its 15 s timeout |
| The mix beside it, at 1,500 requests/s | p50 14 ms, p99 161 ms; every row equals the model |
| Seven metadata-only changes, idle | 0.31 to 0.53 s |
| Tree of 500,000, idle | 9.5 and 6.5 s |
| `kindb check` | Clean, in 21 s |

## 1,000 nodes

Four nodes of 1,536 MiB on each of 250 two-core machines, with the same compiler option and the serial collector; 0.9 million rows;
36 nodes have clients. The first table is of commit 60f9498 with the changes of e8cd12e.

| Measure | Result |
|---|---|
| From `kindb init` until every partition has a leader | 20 s |
| An idle node | 0.03 cores, 164 MB resident, 195 packets/s. The tunnel takes another 0.05 cores |
| The idle metadata leader | About 0.07 cores and 1,500 packets/s more |
| The mix at 5,000 requests/s | p50 12 ms, p99 35 to 50 ms over all requests |
| Three metadata-only changes, idle | 0.59 to 0.97 s |
| Power loss of a zone, a third of the nodes, under the mix | Requests took up to 6.4 s, and latency was normal after 8 s. The final scan found no wrong row |

The second is of d00d268, under the mix at 5,000 requests/s on 360 connections.

| Case | Complete in | Other requests |
|---|--:|---|
| Tree of 500,000, with 64 nodes joining and a schema change | 25.5 s | p50 9 s, p99 11 s |
| A constraint change just after it | 2.6 s | Then p50 18 ms, p99 84 ms |
| Tree of 500,000, during which a zone was destroyed | 27.5 s | Queued for up to 18 s. Those on connections to that zone took up to 102 s |

Both trees lost every row. No request failed, and the final scan equalled the model. One small cascade was confirmed only
71 s after its delete was scheduled, at the loss of the zone; that time includes the client's timeouts. `kindb check` was not run.

**A giant cascade saturated these machines for about 10 s**, and requests queued in the generator. The current
[congestion control](../../docs/internals/transactions.md#routing) sends more slowly, and **has been measured only in the simulator**: on 1,000
nodes that need 400 µs for each frame, the tree takes 17 s, and the p99 of other writes is at most 30 ms in every second.

## Sizing for 3 billion rows

**This is an extrapolation** from the 200 million rows above, by a factor of 15.

| Quantity | Estimate | Basis |
|---|---|---|
| Disk in all | 1.5 TB, before room for compaction | 500 bytes a row, with three replicas and the indexes |
| Disk for each of 48, or 300, nodes | 32 GB, or 5 GB | |
| Load on 48 two-core nodes | 2 hours or more | 450,000 rows/s |
| Replacing one of 48 nodes | About 35 minutes | Two replicas of 8 MB a second to one node |
| Nodes for 50,000 requests/s | 48 two-core or more | Held with 200 million rows, with p99 far above 50 ms |

Reads from disk were not measured: each node's data was smaller than its memory. [The journal](scale.md) lists the bottlenecks.
