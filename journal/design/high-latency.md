# A node with high latency leads nothing

## The problem

On 15 machines at 15,600 requests/s, the host withheld 1.5 to 2 of the four cores from three servers. The round trips of their frames took 8 to 29 ms on average, and those of most others 2.5 to 4.
They led a fifth of the partitions, so most lists and many writes met one. On the fastest machine a SELECT took 30 ms on average, at a round trip of 2.5 ms.

The [health signal](health-signal.md) missed them, or reported them for half a minute at a time. Their loop delay was 2 to 12 ms, against a threshold of 10. With one loop it counted as saturation, since the loop ran half of the time.
Most of the wait is not on the loop: a packet also waits for the host and for the tunnel's process.

## Options

| Option | Verdict |
|---|---|
| A lower threshold for the loop delay | One of the three had 2.3 ms, and a healthy node 1.8 |
| Stolen time from `/proc/stat` | Not built. It is specific to Linux guests, and misses a slow network interface |
| Peers report a slow leader | Not built. A node sees the same delay on all its own links, and needs no new message |
| **The queueing delay of the node's median frame, against those of its peers** | Chosen. The pacer measures it anyway: 5.7 to 13.4 ms on the three, and 0.9 to 3.7 on eleven others. The fifteenth had a slow processor and 8.5 |

A median needs many links, so the sign exists only with nine peers. The problem has a name of its own because it must not block a rolling restart: in a large cluster some node nearly always has it.

## The gain

The same 15 machines, with one loop each, in two consecutive runs. Two to five nodes counted as slow. These are the servers' own times, which exclude the generators.

| | Before | After |
|---|--:|--:|
| Mean SELECT on the fastest node; the slowest, ms | 30; 61 | 7.5; 26 |
| Mean UPDATE on the fastest node; the slowest, ms | 26; 54 | 10.4; 30 |
| Mean round trip of all frames, ms | 5.4 | 3.6 |

The clients of a slow node stay slow, unless a load balancer polls `/ready`. The benchmark's generator does not.

## The question for 24 machines

Written before the run. Do these gains hold with three loops and relays? Should lists be forwarded while a node paces? What limits the saturated rate? Does a node's or zone's return still stall writes?
Local nodes have neither costly packets nor unequal hosts. With 24 nodes half of the pairs need a relay, which 15 do not show.

## 24 machines

Two to eight of 24 nodes had the problem at a time. The ratio to the peers was four, which missed nodes with 8 to 9 ms while the median node had 3. It is now three.
The gain cannot be as large as on 15 machines: the delays there fell into two groups, and here they form a continuum from 1.6 to 11 ms.

In the simulator, with a mean jitter of 5 ms on five of 48 nodes, the rule lowers the p99 of an insert from 65 to 50 ms and of an update from 54 to 42. That of a list rose from 117 to 156, in one run.
A tenth of the clients use those nodes, so they set the p99 either way. Choosing the urgent follower by its delay changed nothing measurable, in the simulator or on the machines, and was removed.

## Episodes

On 48 machines the problem was reported 80 times in ten minutes, by 30 nodes, and each report moved about 85 leaderships away and back. I had taken the reports for false. The machines' own samples show that they were true but short:
nearly each came while the host withheld one to two cores, and in about three quarters of the 37 that I read, the bare round trip was near its usual value again within three seconds. The problem lasts at least 10 s.

So the sign must now last 2.5 s instead of 300 ms. A slow event loop keeps 300 ms, since it costs seconds and not milliseconds. `HighLatencyTest` has an episode of 2 s.
