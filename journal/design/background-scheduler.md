# One scheduler, one kind of window, and admission for large cascades

## Problems

| Observation on 0.1.0 | Cause |
|---|---|
| Forty deletes of 200,000 rows were all acknowledged within 14 s, and took up to 193 s | Admission looked at the time of one rotation, which stays short under any backlog. Rotation also makes every cascade late, not only the last |
| One forward clock step left `age_ms` at 0 for an hour | Age was a difference of hybrid timestamps |
| A chain of 50,000 rows had 8,651 left after 60 s, and `rows_done` stayed 0 | Every level repeats its long poll every 2 s, so the load grows with the depth. Counts rose only when a subtree finished |
| An unrelated insert failed after 10 s at 32 to 64 simulated nodes, and passed at 65 | Congestion control had a switch on the node count |
| No simulated test could see the pacer | It paused for a multiple of a duration that is 0 in virtual time |

The windows of single peers, and the limit of two peers, have since been [replaced](background-window.md).

## Design

**Size.** No node knows the size of a cascade. A level multiplies the width of its parents by the fan-out that it sees (Knuth's estimate of a
search tree), and sends the result along. Levels below 1,024 steps are foreground work. Wider ones got a deadline of 5 ms per step, at most 60 s. [Both rules were corrected later](background-window.md#smaller-cascades-behind-a-giant-one).
Age had served for this, but a giant is young too: its first 250 ms were what the old congestion test exempted.

**Window.** [An earlier attempt](cascade-congestion.md) concluded that "a window cannot go low enough". That window was released by a probe, so it did not
cover the replication that a step causes. Now a wide level's request is answered when its steps are applied, and the wait for descendants is a second request.
That closes the loop, and the response time is the signal: it passes through the same sockets, loops and logs as a client's commit.
Below one batch the window becomes a pause.

**Admission** is local: two large cascades for each loop that holds roots, more while they are short. Loops grow with the cluster, and so does its capacity.
A cluster-wide count would need a coordinator on the data path, and a backlog in rows would need a rate, which is unknown when a burst arrives.

**Age.** Each loop samples its hybrid clock against its monotonic clock. Timestamps increase even while the clock is frozen, so the samples date any
transaction id, with no state for each cascade and no field in a message.

**Chains.** A long poll lasts 4 ms longer for each level, up to 22 s. I considered refusing deep chains, but finding the depth is a walk of the same length before
every delete of a self-referencing table. Backing off between polls would have made the completion climb the chain one back-off at a time.

## Peers in flight

The longest insert during the cascade of `CascadeCongestionTest`, in simulated ms, for seeds 1 and 2. The bound is 300. The local node still counted as a peer.

| Peers | 8 nodes | 32 | 64 | 70 | Cascade at 70 nodes, s |
|--:|---|---|---|---|--:|
| 4 | 223; 218 | 318; 430 | 264; 218 | 261; 289 | 2.4 |
| 2 | 202; 177 | 160; 195 | 169; 146 | 211; 191 | 2.7 |
| 1 | 114; 121 | 124; 96 | 102; 108 | 129; 156 | 3.8 |

I expected the target delay to matter here. It changed nothing, because a loop exchanges too few requests with each peer for its window to adapt. The number of peers
is the control that works, and it is fixed. Two, besides the local node, keep three nodes fully parallel.

## Target delay and batch size

A tree of 500,000 rows on three nodes with 12 vCPUs, three loops and 12 GB each, beside 500,000 other rows. Each row is one process on an otherwise idle virtual
machine, so only large differences count. These are its second tree, at 20,000 requests/s, and its third, without traffic. The first four rows had at most 16 requests for each
peer, and an idle target of eight times the given one.

| Setting | Complete, s | p99 of all, ms | p99 of the slowest type, ms | Idle, s |
|---|--:|--:|--:|--:|
| Target 10 ms | 2.7 | 44 | 96 | 2.0 |
| 5 ms (the host was busy) | 7.6 | 84 | 204 | 3.1 |
| 2 ms | 4.6 | 19 | 44 | 2.8 |
| 2 ms, 6 requests, half the initial and minimum window | 6.5 | 22 | 70 | 2.5 |
| 2 ms, and 100 ms when idle; 16 requests (the host was busy) | 5.9 | 50 | 207 | 2.8 |
| The same with 4 requests | 5.0 | 24 | 48 | 2.6 |
| **No limit on requests** | 5.4 | 27 | 57 | 2.3 |
| No limit; a linger of a sixteenth of the age | 5.1 | 29 | 60 | 2.5 |
| 16 requests and that linger | 4.7 | 24 | 80 | 2.0 |
| No limit; twice that linger and twice the unfinished inner steps | 4.6 | 25 | 51 | 2.3 |

I had expected a closed window to replace the linger, by letting steps collect. It does so poorly: with 16 requests a batch had 9 steps, with 4 it had 16, and on a loaded
machine a tree took 22% more CPU than before. Neither the limit nor the linger gained more than the noise, and the limit costs a medium cascade round trips, so both are gone.

## Before and after

Three alternating runs on the same kind of machine.

| | Before | After |
|---|---|---|
| First tree of a process, at 20,000 requests/s: complete, s | 6.6; 6.6; 6.4 | 8.1; 6.9; 6.4 |
| p99 of all requests, ms | 187; 82; 108 | 45; 51; 48 |
| p99 of the slowest type, ms | 397; 203; 270 | 170; 348; 356 |
| Second tree: complete, s | 3.6; 3.9; 4.4 | 7.0; 5.2; 4.9 |
| p99 of all requests, ms | 59; 29; 30 | 43; 31; 24 |
| p99 of the slowest type, ms | 144; 80; 93 | 86; 75; 53 |
| Third tree, without traffic, s | 1.9; 1.8; 2.1 | 2.5; 2.2; 2.0 |
| Mix at 40,000 requests/s: p50, ms | 1.50; 1.33; 1.48 | 1.54; 1.50; 1.49 |
| p99, ms | 25.0; 6.3; 10.1 | 8.6; 6.8; 7.7 |

**The goal of 5 s with 50 ms for every type is missed.** The tail is shorter, and the tree is slower. The CPU of small batches is the first thing to win back.

Single runs of three nodes on four CPUs of a heavily loaded machine:

| Workload | Result |
|---|---|
| One client deletes 40 parents of 200,000 rows | The oldest cascade reached 4.3 s |
| 36 clients delete one such parent each at once, with `cascade_wait = 0` | At most 8 ran at a time, and the oldest reached 22.9 s. Seven deletes got 40001 after 70 s. The slowest of 306 small cascades took 0.39 s |
| A chain of 50,000 rows | 37 s; 36 s |

## Count

| | Before | After |
|---|---|---|
| Controls of background work | 8: the level's window and linger, `StepScheduler`, `StepPacer`, `CongestionController`, `PingLimiter`, recovery's delays, `RequestWindow`, `Pace` | 6: the level's window, `WorkScheduler`, `PeerWindows`, `PingLimiter`, recovery's delay, a scan task's buffer size |
| Feedback signals among them | 4 | 2: response time and task duration |
| Admission of cascades | `StepScheduler.isOverloaded` | `CascadeAdmission` |
| Switches on the node count | 4 | 0 |
| Numeric constants in the 23 classes concerned | 87 | 70 |

## Limits

- A delete with few children and many grandchildren is judged by its table's last cascade. A burst of those after a small one is admitted until the first shows its width.
- A chain takes one replication round for each row, so its time depends on the disk and the network.
- Nothing here has run on more than three real nodes, and backfills were not timed again.
