# Ordered indexes

**Problem.** An index is placed by a hash of its first column, so a range of that column asks all partitions: 4,096 seeks to find the next job of a queue.

**Decision.** `WITH (ordered = true)` puts all entries in the partition that the index's id selects. The key codec already chose each entry's partition, so builds,
audits, cascades and scans needed no change, with one exception: a co-located cascade removes entries as key ranges of its own partition, and must treat such an index as foreign.

| Option | Why not |
|---|---|
| Split points, with ranges that move | The real solution for large tables, but a second placement mechanism with its own moves |
| A few hashed shards that a scan merges | It would raise the limit on writes and size. The cursors know one partition or all, and need a list. It can be added as a count beside the kind |
| An ordered `UNIQUE` index | A foreign key's reverse entries lie beside the referenced entry, which they find by its hash |
| One seek for each event loop, without an option | Keys begin with their partition, so that a move is one range. It needs a second, derived copy of each index |
