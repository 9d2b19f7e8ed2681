# Gateways: SQL nodes without a store

**Problem.** A request to 48 machines makes 5.6 serial hops, two of them between the client and the node that runs its statement. A node that only withheld its replicas, on each client's machine,
[lowered the p50 from 21.6 to 11.1 ms and raised the rate from 222,000 to 312,000 requests/s](message-bounds.md). But such a node must start and die as often as its application does.
[The control plane](../../docs/internals/control.md#gateways) has the rules and their argument.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where the image lists them | As members with a limit of zero replicas. About 30 places iterate over the members: placement, zones, backups, lost versions, the least memory budget. Each would need a filter, and each start would restart the planning delay | In a map of their own. Those places are right unchanged, and the four that need sessions ask for both |
| Ids | The members' counter. A process id has 16 bits for its node, and a transaction id 23, so a crash loop would use them up for storage nodes too | A cycle of 7.4 million ids of their own. An admission skips an id whose low 15 bits a live gateway has |
| Who assigns an id | The leader, one change at a time as for members | The state machine. Admissions are then independent proposals, and share log writes |
| The store | A RocksDB and a log in a temporary directory: a killed gateway leaves them behind, with spilled rows | None. A temporary file is unlinked as soon as it is open |
| Rejoining | A new id inside the running node. Every cache, lock and call would need a reset | The process closes the whole node and builds a new one |
| The first statement after a pause | Storage nodes refuse a removed gateway. That needs a test on every request's path, and misses statements that read no table | The gateway notices its own pause, and holds its clients until the metadata leader answers, for at most 3 s. Safety does not depend on that |

## The cost of starts and removals

Simulated, with 192 nodes, 4,096 partitions and links of 0.6 to 1.6 ms; one seed. The simulator charges no CPU time, so the counts matter more than the times.

| Gateways that start at once, and are then killed | All serve after | Whole images sent by the metadata leader | Every node knows of the removal after | Whole images for that |
|--:|--:|--:|--:|--:|
| 1 | 15 ms | 1 | 7.1 s | 0 |
| 100 | 20 ms | 100 | 7.0 s | 0 |
| 400 | 20 ms | 736 | 7.3 s | 0 |

A node keeps 256 deltas, so a burst of more starts than that also sends each waiting node one image. All silent gateways are removed by one delta.

## What the tests showed

- The first 60 seeds passed without the key stamp that stops a removed gateway's write under an advisory lock. The window between the lock's confirmation and the commit is a few milliseconds, so the workload now pauses its gateway there. Seed 92 then failed without the stamp.
- Asking all voters at once was not needed to pass ten pauses of two of five voters. Without it, two timeouts of 2.5 s in series can follow the first, which leaves under a second of the 7 s. The test now requires a margin of 2 s.
- Two defects were in what the design had left unchanged: [the gateway's clock](../bugs/gateway-clock-moved-the-cluster.md), and [the timeouts of large transactions](../bugs/large-transaction-outlasted-its-gateway.md).
- A model tester held 3,000 connections on a gateway of 512 MB, at 392 MB resident. With eight kinds of lock holders that were killed, paused or cut off, each lock was free after at most 8.5 s.

Real gateways have not run on separate machines yet. `scripts/measure-cluster comparison --gateways` is that run.
