# Outdated routes and suspended forwarding

## The problem

On 48 machines whose hosts withheld half a core, a list took 2.1 times as long as a read by key. On good hosts it took 1.6 times, and 2.1 with forwarding turned off ([the runs](hop-latency.md)). Reading the code showed two slow paths that such hosts trigger all the time.

- One forwarded row that was 100 ms late turned its loop's forwarding off for 3 s. Each node had about one expired call a second.
- Nodes reported a problem or its end about 25 times a minute, and each change moves up to 85 leaderships. Each of the 144 loops learned each move through a client's request, which then took about four round trips instead of 1.5. A list uses over four routes.

## Options

| Option | Verdict |
|---|---|
| Suspend only after several timeouts | A broken link would cost each list 100 ms for longer |
| **A late answer ends the suspension** | Chosen. It proves that nothing was lost, and a loss suspends as before |
| The loops of a node share their routes | At most a factor of three, and routes hold open requests |
| Leaders announce each move to all nodes | Messages to every node, also to those that never use the partition |
| **A loop that is redirected asks that node for the leaders of all its replicas** | Chosen. At most one query in 100 ms for each pair, and none while no leadership moves |

A hint changes only where a request is sent first, so no invariant depends on it. It replaces only a route to the node that gave it, or to one that seems to have resigned, since any other may be newer.

## Each change's gain

`UnevenHostsBenchmark 1 1000 4000`: 48 simulated nodes, of which one pauses for 130 ms each second, and one resigns every 4 s. One seed, in ms.

| Build | All: p50; p90 | Read: p99 | List: p50 | Frames a request |
|---|---|--:|--:|--:|
| Before | 7.0; 13.8 | 14.4 | 10.4 | 12.2 |
| Late answers alone | 6.8; 12.3 | 14.8 | 7.8 | 11.9 |
| Leader queries alone | 6.8; 12.6 | 10.5 | 9.9 | 11.7 |
| **Both** | **6.6; 11.1** | **10.4** | **7.6** | 11.6 |

On 18 machines at 18,750 requests/s, whose hosts withheld 0.35 to 0.4 cores, the variants alternated in eight to ten windows of 2 s each.

| Build | Lists that met a suspension | Redirects for 1,000 requests | All: median p50, and its range, ms | List: p50 |
|---|--:|--:|---|--:|
| Before | 3.1% | 9.7 | 13.7, 10.4 to 17.6 | 16.1 |
| Late answers alone | 0.0% | 18.1 | 12.9, 10.5 to 17.3 | 15.2 |
| Leader queries alone | 9.7% | 4.8 | 13.7, 10.1 to 17.7 | 16.3 |
| Both | 0.0% | 3.3 | 12.3, 10.6 to 14.9 | 14.8 |

The counts show both mechanisms. The latencies are within the noise, and on these hosts the suspension was rarer than I had inferred for the worse ones.

The first version passed a failed query to `onValue`, which would have halted the node. `LeaderChangeTest` found that when it delayed the queries.
