# Barriers that snapshots share

**Problem.** Every REPEATABLE READ block ran its own barrier at all partitions, and every commit waited for it. With 500 blocks a second on 48 nodes, a barrier was always open.

## Options

| Option | Result |
|---|---|
| A barrier only at the partitions that a block touches | It learns them one statement at a time. A newer version in a later partition would force a restart, and PostgreSQL never fails a read-only block for that |
| Read all clocks and raise them, without a barrier | It includes every acknowledged write. But a write on a fast node, and one that follows it on a slow node, can fall on the wrong sides of the timestamp. Only an assumption about clocks excludes that |
| Share barriers within each event loop | 48 or 144 loops would still keep one open at all times |
| **One loop runs all barriers, with pauses** | Chosen. Safety does not depend on there being only one, so it needs no election, and sharing within a loop is its fallback |

## Figures

`SnapshotMixBenchmark`, in simulated ms, from one seed. A tenth of the requests are blocks that read one row.

| Network; requests/s | Barriers | Others' p99: alone; beside the blocks | Update: p50; p99 | Block: p50; p99 | Frames a request |
|---|---|---|---|---|--:|
| Tunnelled; 5,000 | One for each block | 12.2; 58.6 | 37.6; 50.0 | 37; 48 | 43.3 |
| | Shared | 12.2; 13.2 | 5.5; 12.9 | 80; 131 | 13.6 |
| Tunnelled; 50,000 | Shared, with a pause of up to 4 barriers and 100 ms | 38.3; 46.1 | 13.6; 35.6 | 127; 199 | 5.6 |
| | Shared, with a pause of up to 6 barriers and 150 ms | 38.8; 42.3 | 12.4; 30.7 | 141; 233 | 5.9 |
| Ordinary; 50,000 | The same | 3.8; 4.1 | 1.7; 4.1 | 20; 37 | 11.4 |

The two pauses ran on different commits. I did not run unshared barriers at 50,000 requests/s. The second half of those runs has used up the comments that it deletes, which doubles the latency of 3% of its requests.

The goal, a rise of the others' p99 by less than 20%, is met for the mix as a whole. **It is not met for writes alone**, whose p99 rises by 20 to 85%: one in seven still meets a barrier, and would have to be below one in a hundred.
The blocks pay for it with the pause. That grows with the number of waiters, so fewer than eight concurrent snapshots never pause.

At first every snapshot asked the coordinating loop, which cost a lone statement a round trip. A test of `SKIP LOCKED` counted it. Now a loop runs its own barrier until the coordinator reports contention. The figures above precede that change.

## Not built

- One unavailable partition still fails every global snapshot, and a cluster still allows 1,024 pinned ones.
- Each request is a call to one loop. At tens of thousands a second, gateways would have to combine theirs.
- The first round could skip its confirmation of leaders, which would shorten a barrier by about a third. But a leader that never saw the barrier accepts its close today.
