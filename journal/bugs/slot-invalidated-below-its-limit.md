# A slot could be invalidated far below the stated limit

The stream checker accepted the loss of a slot after any full-disk fault, which covered 13 of 32 seeds. That fault left no free space at all, so those losses were within the limit, an eighth of the free space. But no seed could have shown a loss below it, and the limiter had two:

| Cause | Effect | Fix |
|---|---|---|
| Each event loop applied its own share of the limit | With one busy partition and 12 loops, the limit was a 96th | The loops add up their sizes |
| A partition trims in steps of 4 MiB | With 256 replicas, a consumer that kept up lost its slot below 8 GiB of free space | The step shrinks, so that untrimmed entries take at most a quarter of the limit |

Four fifths of the seeds with a slot now fill the disk only to below its reserve, and must keep the slot. `ReplicationSlotTest` checks both sides of the limit.
