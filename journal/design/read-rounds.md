# Rounds of reads and lists

**Problem.** On 48 machines a read by key took 1.5 round trips and a list 4.5. About ten lists a second took over 1 s, and some 23 s.

All figures are simulated, for 48 nodes with one loop, 4,096 partitions and a round trip of about 2 ms, from one seed. The transport had one connection for each pair of loops.

## Starving lists

`BusyParentListTest` lists the newest 20 children 30 times, while clients insert, update and delete such children.

| Writes/s to the parent | Before: p50; maximum, ms | Most restarts | After: p50; maximum, ms | Most restarts |
|--:|---|--:|---|--:|
| About 140 | 1,341; 3,009 | 147 | 100; 134 | 2 |
| About 620 | 8,525; 11,290 | 501 | 109; 132 | 2 |
| About 3,700 | 26,086; 27,871 | 590 | 229; 257 | 2 |
| About 35, at a round trip of 20 ms | 40001 after 30 s | | 2,091; 2,828 | 2 |

I expected failed validations. Those were limited to eight. The unlimited restarts were those for uncertainty, of which "each partition causes at most one": a bound of 4,096.
Entries have no versions, so each attempt saw the entry of a child that was newer than its timestamp, in a partition that it had not met.

| Option | Result |
|---|---|
| Count every restart towards the barrier | Bounded, but each barrier misses the newest child's partition, so the list would end with a global snapshot, which delays every commit of the cluster |
| Hold a barrier at each partition as it is read, like a read lock | One round more than a plain read. But the reader waits for prepared writes whose other votes wait for its barriers |
| Delay only the acknowledgement of the writes that the list has missed | Another reader can see such a write, and its client can then write |
| No blocking at all | I found no way. Without a clock, nothing orders a missed write on one node and a seen write on another |
| **Count every restart, and let the barrier follow the entries** | Chosen. The argument is in docs/internals/transactions.md |

Dropping the entries that the barrier's scan has not found looked simpler than reading their rows, and is wrong: a commit that arrived before the barrier may vote inside it, below its timestamp.

## Each change's gain in the mix

p50; p99 in ms at 50,000 requests/s, with 65 µs for each frame. Each row includes those above it.

| Change | List | Read by key | Frames a request | Round trips alone: read; list |
|---|---|---|--:|---|
| Before | 37.3; 115 | 10.3; 17 | 3.54 | 1.5; 4.5 |
| Bounded restarts | 37.2; 108 | 10.2; 18 | 3.53 | |
| A node's clock proves that a row is old | 25.3; 90 | 10.8; 19 | 2.95 | |
| Reads pass commits whose outcome is known | 25.4; 57 | 11.0; 19 | 2.91 | |
| Forwarded reads, without relays | 17.5; 53 | 11.4; 20 | 4.16 | |
| Parallel confirmation, which pacing turns off | 17.4; 53 | 11.3; 20 | 4.13 | 1.0; 2.1 |

- **Clocks by node.** An event loop reads a given partition about once in four seconds, so a proof by partition failed for most recent rows. It hears from a node every 50 ms.
  Advancing the partition's timestamp at every read, the earlier plan, does not change that. The leader also reports when it began to lead, since another node may have taken the vote.
  A gateway that has never heard from a node still validates: with cold gateways a list takes 4.4 round trips.
- **Known outcomes.** An insert's outcome waits up to 100 ms for a log entry. A list in that time lost its batch, asked again, and waited for a replication round.
- **Forwarding or parallel confirmation for lists.** Both give two round trips. Forwarding needs 3 messages for each row, as before, and parallel confirmation 4. With fewer than five nodes it saves no round, and would split batches.
- **Parallel confirmation has a trap.** The follower may answer before the leader chooses the read's timestamp, so a successor could commit below it, and a later read of the statement would see half of that commit.
  The response therefore gets the gateway's timestamp.
- **Forwarding under pacing.** In the same mix it lowers a list's p50 from 26 to 18 ms, but raises the frames of a request from 2.9 to 4.1, and every other request's latency by 2 to 8%.
  While a backlog drains, the p99 of a read by key is 30 to 36 ms instead of 26. So at first a loop that paced forwarded nothing. [On real machines](pacing-controller.md#24-machines) it was then turned on.
- **Entries read by key.** An entry has no version. Taking it for a row failed 22 tests, so it has no vote bound, and is confirmed and validated as before.

## Busy parents on slow links

On 24 real machines, two lists a second still took 1 to 5 s. A quarter of those machines had round trips of 10 to 20 ms. My first table had shown it, with 2 s at a round trip of 20 ms, and I had read that as a bound.
`BusyParentBenchmark` reproduces it, with as many lists as writes of one parent. A trace showed that a partial barrier waited for the period of slow global ones, after any round above 25 ms.

| Lists: p50; p99 in ms, each from one run | 20 writes/s | 100 | 300 |
|---|---|---|---|
| Before | 250; 1,049 | 1,011; 2,024 | |
| A partial barrier waits only after a round of 150 ms | 180; 819 | 695; 1,033 | 858; 1,232 |
| **And scans include prepared entries** | 163; 656 | 628; 955 | 723; 1,045 |
| Not kept: also no round before the barrier | 164; 691 | 585; 875 | 645; 926 |
| Not kept: a barrier after the first restart, on a prototype of the third row | 246; 887 | 378; 867 | 527; 719 |

The slowest list of the kept design took 2 s. The barriers also slow that parent's writes: their p50 is 20, 150 and 200 ms. A list makes three attempts of about five rounds, each as slow as the slowest of 20 nodes, and
half of those rounds read a second page, because deleted children leave stale entries. A larger first page after a restart is the next thing to try.

## One slow round is no fault

On 48 machines, 155 logged lists took 1 to 3 s in ten minutes. A round to 20 partitions takes over 150 ms whenever one of their nodes pauses, and the list then slept for up to a period of 1 to 4 s.
It now repeats the round first, as a global barrier does. `BusyParentListTest` pauses a node for 180 ms: a list took 1,811 ms before, and takes under 540.

`BusyParentBenchmark` with `-Dretransmissions=0.0003`. Each cell has the p99 of the lists in ms, for two periods of 8 s.

| Variant | 10 children, 20 writes/s | 50 writes/s | 30 children, 20 writes/s | 50 writes/s |
|---|---|---|---|---|
| Before | 937; 1,263 | 2,176; 2,570 | 949; 868 | 2,324; 1,810 |
| **A second round** | 737; 611 | 1,328; 1,355 | 949; 868 | 1,437; 1,358 |
| Not kept: also a threshold of 500 ms | 641; 808 | 1,358; 1,437 | 949; 868 | 1,283; 1,394 |
| Not kept: that, and a doubled page after the barrier | 641; 808 | 1,536; 1,473 | 949; 868 | 1,341; 1,259 |
| Not kept: that threshold, and a barrier after the first restart | 624; 535 | 1,249; 1,627 | | |

The larger page, which I had called the next thing to try, gains nothing. A trace at 50 writes/s shows four equal parts of about 120 ms: two failed attempts, the barrier, and the last attempt.
Each is slow because the lists' barriers overlap without a gap, so every write of the parent stays prepared for about 100 ms, and the reads of its row wait for it. Lists of one parent that share a barrier would end that. They are not built.
