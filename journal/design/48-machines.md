# Release 0.4.0 on 48 machines

## The questions

Written before the run. At the customer's size and rate, with moves and schema changes, what are the latencies? Do a node's and a zone's return still stall anyone?
Is the saturated rate twice that of release 0.3.0 on the same machines, and 1.8 times that of 24 machines? How long does a giant delete take?
The targets name 48 machines, and 24 cannot answer them: there half of the pairs of nodes are replication peers, and here a quarter.

## The long run

This is the first run, of commit 8b7d6016: 195 million rows, 49,900 requests/s, a p50 of 25 ms and a p99 of 119, at a bare round trip of 4.3 ms. Interpolated within their buckets, the 60 windows of 10 s had a p50 of 17 to 28 ms, and a p99 of 79 to 220 ms.
Release 0.3.0 had 30 to 35 and 141 to 200 in its quiet windows, on other machines and without moves, and a p99 of 0.7 to 4.5 s in 11 of 27 windows. Those stalls are gone, and so are the stalls at a return.

- **The data.** The load of one generator in twenty was interrupted, so its share got no traffic. That share has the busiest workspace, so the run was a little less skewed than the benchmark. The others loaded 190 million rows in about 280 s.
- **Where a read's 15 ms go.** A paced read makes five hops with the client's two, and up to two more through relays. A bare hop takes 2.2 ms under this load, and 1.2 on idle machines. So the hops alone are 11 to 15 ms.
  A median of 15 ms for the mix needs the idle network's hop, or no relays and one hop less for every request. It is not reachable by tuning the pacer, whose optimum is flat.
- **The tail was not traced.** On 15 and 24 machines it came from starved gateways and generators. These hosts were better, and the p99 of a read was still 53 to 130 ms. Nodes reported high latency 80 times in the ten minutes, and each report moves leaderships.
- **Packets crept up**, from 8,800 a second to 12,000 over the ten minutes, without a change of the median. The lowest delay and the free rate expire in five minutes, so a slower form of the ratchet may remain.
- **A zone's loss still stalls the cluster.** Statements above 1 s were logged for 26 s, most of them reads, with a second peak after 20 s. On 24 machines with 4 million rows the same fault had a p99 of 0.95 s for one window.
  The cause is unknown. One suspect is the cold cache of a new leader, and another the generators, which move all clients of a dead node to the next one.
- **A giant delete** took 7.4 to 8.0 s under the mix, and 1.8 to 2.1 s on 24 idle machines with little data. Release 0.3.0 had needed 4.1 to 4.6 s under the mix. The cause of that difference is unknown.
- **The list fix** of commit 35935592 came after this build.

## The comparison with release 0.3.0 is invalid

One machine was lost after the long run, while idle. The other 47 ran both releases side by side, with 4 million rows, and got 260,000 requests/s in turn for 25 s.
To save time, each generator loaded both clusters at once, which I had not rehearsed. The two heaps exceeded its memory, and one loader was killed on each. So 8 of the 20 shares were missing from 0.4.0, and 12 from 0.3.0.
Exactly those generators reported missing rows, and their requests were cheap.

| Thousand requests/s | From the generators with data | From those without | Total |
|---|---|---|---|
| 0.4.0 | 105; 123; 126 | 79; 85; 87 | 184; 208; 214 |
| 0.3.0; its third run was cut off | 66; 70 | 134; 141 | 201; 211 |

The totals are equal, and 0.4.0 had half as many real requests again, or more. That shows no factor of two. It also shows that the 100,000 requests/s which overloaded 0.3.0 earlier may have been a limit of the connections or the generators.
The comparison of 24 with 48 machines was not run.

The next run should load one cluster at a time, and check each loader's exit status before it measures. It needs about ten minutes.

## The second run

The questions, written before it. Local nodes cannot answer them: their packets are cheap, their hosts equal, and the simulator charges no CPU time for a request.

1. With the second round of lists, the longer confirmation of high latency and the estimator without drift: what are the latencies at 2,000 deletes/s? How much of the tail is the network's own?
2. Which allowed delay makes a giant delete fastest while it at most doubles the others' p99? The simulator says twice the base.
3. Does the loss of a zone still stall the cluster?
4. What are the saturated rates of 0.4.0 and 0.3.0 on the same machines?
5. Do 48 machines serve 1.8 times the rate of 24? Is every answer right while they grow, and on 300 small nodes?

A closer reading of the first run: one starved generator had 33% of its reads above 50 ms, and the other eighteen 2.1 to 4.5%. So it caused two fifths of the tail. The generators are now monitored too.

### What it showed

[Another entry](earlier-release-figures.md#release-040-on-48-machines) has the figures. These hosts were worse than the first run's: they withheld 0.5 cores instead of 0.2, and the bare round trip's p99 was 43 ms. So no latency of the two runs is comparable, and **the run shows no gain of any fix.**

- **The tail.** The generator whose host withheld 2.3 cores had a p99 of 238 ms for a read, and most others 119. The collector is not the cause: nodes were paused for 0.2% of the time, and never for more than 0.14 s in two seconds.
  One node with 114 leaderships stopped answering for about three seconds, for a reason that its log does not show, and caused 2,099 of the 3,189 slow lists. The others are spread over 222 seconds, which suggests busy parents. This run had the busiest workspace, and the first did not.
- **High latency** was reported 45 times instead of 80, although more machines deserved it.
- **The drift is gone**: the mean node sent 10,200 to 10,900 packets a second in every minute. But 8 to 15 nodes sent over 13,000 from the start, so they hardly paced. Whether they should have is unknown.
- **The giant delete.** The build switched the allowed delay of wide cascades every 10 s, and each tree began at a switch. The table is in the order of the runs. The others' p99 was 168 to 200 ms before.

  | Allowed delay, in base delays | 2 | 3 | 1.25, as before | 2 | 3 | 1.25 |
  |---|--:|--:|--:|--:|--:|--:|
  | Tree, s | 5.8 | 3.8 | 8.5 | 8.0 | 7.4 | 9.2 |
  | The others' p50; p99, ms | 35; 238 | 35; 336 | 35; 283 | 42; 283 | 42; 283 | 35; 238 |

  A higher factor is faster in both triples, but the second triple is much slower, perhaps behind the stale entries of the first. I kept 2: this network's tail hides a cost that the simulator shows, where 2 already triples the p99.
  The root of the gap is the cost of a row. In the simulator a tree takes 700,000 requests, about one step each, because 144 loops send to 4,096 partitions. On the machines that was 170 µs of the loops' time for each row.
  One request for all partitions of a node, with a log sync of its own, is the next thing to build.
- **A tree costs more than in 0.3.0** on three busy local nodes too: 150,000 rows took the loops and workers 4.2 to 6.2 CPU seconds before, and 6.2 to 7.7 now. With a retention of 0 they took 6.0 and 7.2. The profile showed no single cause.
- **The zone's loss** is in [its own entry](zone-loss.md).
- **24 nodes served as much as 48.** Both were driven by the same 11,520 connections, and a request took about 78 ms in both. I should have doubled the connections with the nodes, so the ratio may be too low.
- **300 nodes** gave no wrong answer, but their links flapped and statements took up to 44 s. Six cold JVMs shared four cores of which the host withheld up to 2.7, so I cannot tell how much of that is the node count.

### What went wrong with the measurement

I rehearsed every scenario on loopback addresses, and still lost the alternating comparison with release 0.3.0. Each fault needed slow machines or the full size.

| Fault | Cost |
|---|---|
| The script waited for `/ready`, which fails on a node with high latency | Two minutes and a restart. It now reads the log |
| Verifying six deleted trees under the mix took 200 s, and each generator analyzes all tables after its load, for up to 75 s | Five minutes that I had not planned |
| A block took 64 s instead of 38, mostly before its first trial | The budget for the comparison ended 54 s into the first block of 0.3.0 |
| `kindb init` gave up before six processes had started on a starved machine | A restart of the 300 nodes. It now waits 45 s |

The next run should measure the saturated rates first, with connections in proportion to the nodes, and replace the machines whose hosts withhold a core before it loads anything.
