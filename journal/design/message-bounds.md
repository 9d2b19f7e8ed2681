# The bounds of fewer hops and messages, on 48 and 192 machines

**Problem.** Three rounds of tuning left 0.5.0 on 48 machines at a p50 of about 21 ms and about 220,000 requests/s. Was the code slow, or the protocol?
And which change of the protocol would be worth building?

## Method

A model ran everything on **one cluster**: four-core servers in three zones with TLS, and 24 six-core load generators. The data was 8 million rows in 4,096 partitions, which fit in memory.
No replica moved and no schema changed, unless a row says so. The machines' own cores tunnelled the network, and their hosts withheld 0.3 to 0.8 cores of each server.
Under load a bare round trip had a p50 of 3 to 6 ms and a p99 of 28 to 61. The generators checked every response and found none wrong. They did not compare the final rows.

| Subject | What it is | How it was compared |
|---|---|---|
| Prototype | A C program without data, TLS, locks or hot keys. It sends the messages of a protocol, spins 10 µs for each, and syncs a log | It ran a few minutes before or after KinDB |
| KinDB | Commit b13a6d4e with switches that skip a step of the protocol. They are unsafe under faults, so they give upper bounds | The switches alternated every 5 s inside the running processes. A figure is the median of three or four such windows |
| Gateways | A node without replicas on each generator's machine. The 24 used 15 further cores at 50,000 requests/s, and about 41 when saturated | Runs with and without them followed each other, and did not alternate |

## 48 machines

| p50; p99 of all requests at 50,000 a second, ms | Prototype | KinDB | KinDB's messages for each request |
|---|---|---|--:|
| Clients only: the server echoes | 2.2; 23 | | |
| **The protocol of 0.5.0** | 15.4; 126 | **21.6; 142** | 14.7 |
| No read confirmation, as with leases | 12.8; 141 | 15.9; 95 | 10.7 |
| **Gateways** | 8.2; 74 | **11.1; 91** | 13.0 |
| Gateways, and no read confirmation | 5.9; 73 | 8.7; 82 | 10.4 |
| The same, and votes through the follower | | 7.4; 142 | 10.9 |
| The same, and no pacing instead | | 7.7; 72 | 10.6 |
| Covering entries for lists, with their cost for updates | 12.3; 172 | | |
| Gateways, with every list replaced by a read by key | | 6.0; 40 | 8.5 |
| Always through relays | 21.3; 172 | | |
| Tenant layout | 8.6; 60 | 13.4; 111 | 5.4 a statement |

| Saturated by 15,360 connections, thousand requests/s | Prototype | KinDB: median (range) | KinDB's CPU, µs a request |
|---|--:|--:|--:|
| Clients only | 1,612 | | |
| **The protocol of 0.5.0** | 190 to 218; 309 without spinning | **222** (189 to 231) | 376 |
| No read confirmation | 254 | 259 (238 to 265) | 322 |
| **Gateways** | 269 | **312** (298 to 320) | 329 |
| Gateways, and no read confirmation | 522, spinning 3 µs | 378 (316 to 415) | 284 |
| The same, and the gateway reads a list's rows itself | | 396 (387 to 429) | 262 |
| Gateways and no confirmation, with every list replaced by a read by key | | 557 (528 to 564) | 198 |
| Covering entries, with their cost | 220, against 204 | | |
| Tenant layout | 343 | 357 thousand statements, about 309 thousand requests | 223 a statement |

| Mean cores of a server, of four | Loops | Other threads | Tunnel and kernel | Withheld | Idle or disk | Loops waiting for a CPU |
|---|--:|--:|--:|--:|--:|--:|
| 48 machines, 50,000/s | 0.81 | 0.18 | 1.05 | 0.57 | 1.37 | 0.63 |
| The same, behind gateways | 0.60 | 0.16 | 0.96 | 0.62 | 1.62 | 0.47 |
| Saturated | 1.43 | 0.24 | 1.11 | 0.46 | 0.76 | 0.81 |
| Saturated, behind gateways | 1.15 | 0.21 | 1.04 | 0.55 | 1.01 | 0.76 |
| 192 machines, 200,000/s | 0.94 | 0.18 | 1.17 | 0.42 | 1.28 | 0.72 |

The rows of 48 machines in the last table are means over all switches.

- **The protocol is the limit.** KinDB takes 1.4 times as long as a program that does nothing but send the same messages, and serves as many requests. No tuning of the code can halve that.
- **These hosts allow no p99 of 50 ms** with that protocol: the prototype's is 126. A p99 is therefore stated beside the prototype's on the same machines.
- **A wrong guess:** arithmetic had put the limit of 48 machines at 36,000 deletes/s. The best design that was measured serves 522,000 requests/s, which is 21,000. More connections were not tried.
- Lists are 28% of the requests, but about 40% of the messages and half of the p99.

**Decision.** Build [gateways](gateways.md), which halve the p50 and add 40% to the rate. Then remove the messages that confirm reads, and batch the rows of lists.
Covering entries gain 8% in the prototype once updates pay for them, and are not built.

## 192 machines

Four times the machines served 1.85 times the rate. The 144 further nodes joined at once under 50,000 requests/s, and all moves ended within 45 s.
For 20 s of that, the p50 was 50 to 100 ms and the p99 1.9 s; the slowest request took 21 s.

| | 48 machines | 192 machines | Prototype on 192 |
|---|---|---|---|
| 1,042 requests/s for each server: p50; p99, ms | 21.6; 142 | **35; 200 to 340** | 12.0; 96. Through relays 17.1; 96 |
| Messages for each request; of those, relayed or confirming | 14.7; 4.3 | **23; 14** | |
| Saturated, thousand requests/s | 222 | **410** (336 to 446), with 32,256 connections | Not run |
| Without read confirmation | 259 | 456 | |
| Through 24 gateways, which use no relays | 312 | **271**, with 15,360 connections | |
| A metadata-only schema change under load, s | 2.7 to 4.1 in [an earlier run](where-the-time-goes.md#release-050) | 4.3; 5.9; 6.4 | |
| A tree of 500,000 rows under load, s | 2.2 to 5.4 in that run | 3.6; 5.5 | |

- Relays add 10 messages to each request. In the prototype they raise the latency at this load by 40%, and the saturated rate of 48 machines by a third. KinDB was not run without them on 192.
- A gateway then has 192 links with little traffic on each, and its machine sent 112,000 segments a second. At this size, saturated gateways need relays, or must be fewer and larger.
- At 410,000 requests/s the generators' machines used three of their six cores, so they may have limited that figure.
- Without any fault, one list of 20 comments took 9.3 s: 1.6 s of reads, 1.0 s in a partial barrier, and 6.7 s in a global one.
- Between 20 and 33 nodes counted as degraded at any time, and led nothing. The logs show over 700 recoveries in about 12 minutes. Some hosts were starved; whether the transfers helped was not measured.
- While a zone of 64 nodes was dead for 30 s, the p50 was 59 to 71 ms and the p99 1.1 to 1.9 s. Its return was worse: a p50 of 480 ms for 10 s, a p99 of 3.2 s for 20 s, and of over 0.6 s for 30 s more.
- The latencies are those of 19 generators. The other five fell up to 18 s behind: two ran on starved hosts, and three had the busiest tenants. With all 24, the p99 of most windows was 1 to 18 s.
