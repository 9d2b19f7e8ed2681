# Release 0.4.0 on 48 machines

## The questions

Written before the run. At the customer's size and rate, with moves and schema changes, what are the latencies? Do a node's and a zone's return still stall anyone?
Is the saturated rate twice that of release 0.3.0 on the same machines, and 1.8 times that of 24 machines? How long does a giant delete take?
The targets name 48 machines, and 24 cannot answer them: there half of the pairs of nodes are replication peers, and here a quarter.

## The long run

[Performance](../../docs/performance.md#48-machines) has the figures. Interpolated within their buckets, the 60 windows of 10 s had a p50 of 17 to 28 ms, and a p99 of 79 to 220 ms.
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
