# Checks of release 0.4.0

A model that wrote none of the release ran these checks.

## Histories with power loss

**Question.** Does every acknowledged write survive when a machine loses its unsynced writes, and do the promises hold while it, a majority or
all machines return during moves and DDL?

One machine cannot answer that. SIGKILL keeps the page cache, so a missing or misplaced sync goes unnoticed, and the simulator replaces RocksDB and the file system.
Since the last such run, on 0.2.0, the restart rule, the log's layout and the change log have changed what is synced and when.

The smallest cluster that answers it has five servers and a client: four that hold replicas at all times, so that a node can lack a partition, and one that joins and leaves.

The first run did not pass, because [long reads starved](../bugs/long-reads-starved-on-a-real-network.md). **Second question:** does the same schedule pass with that fix?

The second run left 3 cascades unconfirmed. **Third question:** does the final code, with larger chunks of keys, pass the same schedule?
