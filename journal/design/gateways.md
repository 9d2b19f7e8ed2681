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
