# A restore omitted writes after a restart, and a backup held a password

## The time

`--time T` became the timestamp of T. A node keeps a durable bound 3 to 4 s ahead of its wall clock, and a restart resumes from it. Every message spreads that clock, so for a few seconds
all writes of the cluster had timestamps in one microsecond of the future. A restore to a time in between had none of them, and `latest_time` claimed to cover them. A wall clock that jumps forward and is corrected does the same for as long as the jump.

The simulator could not find it: it selects a timestamp, and never a time.

| Option | Verdict |
|---|---|
| A wall time in each entry, and a stop at the first later one, as in PostgreSQL | While the clock only counts, the counters of two nodes do not order unrelated writes. So no cut need have all writes before T and none after it |
| Refuse the times after each restart | Exact only if a coordinator samples the clock then, which it cannot during its own election. Restarts are ordinary, so the refusal would be too |
| Wait at a restart only while a backup runs | A node that was down when the backup started does not know of it |
| **Always wait at a restart** | Chosen. It overlaps the start of the JVM and of RocksDB, and the node serves nothing yet. A lead above 8 s is a wrong clock, and is not awaited |
| **Record the wall time of each interval's end** | Chosen for wrong clocks. Between two ends whose clocks differ by over 500 ms, a time is refused, and the error names both ends, which are exact. Retention uses these times too: by timestamps, one node's jump of a year would have expired all bases but one |

Simulated nodes do not wait, so seeds still meet clocks that only count. `ContinuousBackupTest` kills a node, and restores a time just after its restart. Without the wait, that restore is refused with a lead of 664 ms.

## The password

An import stores its source's URL in a row, so that any node can take over.

| Option | Verdict |
|---|---|
| Omit that table from the backup | The log holds whole commands, which the archiver would have to decode and rewrite |
| Encrypt with the cluster secret | A loopback cluster has none, it rotates, and the import's command does not know it |
| **Encrypt with a random key of the metadata group, outside its change log** | Chosen. A restored cluster cannot read the URL, and must not use the source's slot anyway |
