# Replication slots on the change log

**Problem.** `pgoutput` needs one order and LSNs, and each partition has a log of its own. The rejected options were reasoned about, and not built.

| LSNs | Result |
|---|---|
| The commit timestamp for all messages | Debezium resumes by the LSN of a change, and could skip the rest of a transaction |
| Microseconds, with merged transactions | A snapshot can fall inside one, so a subscriber's table synchronization would apply rows twice |
| A separate, lower range for changes | They would appear older than the rows of a snapshot |
| A pure count | Needs a decoder that always runs, even for `pg_current_wal_lsn` |
| **The timestamp, or the predecessor's end if that is higher** | Chosen. A new slot counts on from an existing one, so equal LSNs do not depend on clocks |

| DDL on a published table | Chosen | Rejected |
|---|---|---|
| `TRUNCATE` | Runs as a block, whose decision row has a commit timestamp | The metadata log's time, which follows the block's own inserts |
| A column backfill | An ordinary `UPDATE` | Sending its batches, which a rollback cannot recall; rereading them at the commit, which remains possible |

## Measurements

Three nodes of one loop, 256 partitions, pgbench and a pgjdbc consumer, all on three shared CPUs. Each transaction inserts 20 co-located rows of about 100 bytes. 4,096 partitions were not measured.

| Case | Runs |
|---|---|
| A backlog of 1.5 million changes, per second | 406,000; 401,000; 433,000 |
| Lag at 20,000 changes a second for 19 s, p99 and maximum in ms | 409 and 501; 145 and 199; 130 and 165; 188 and 269 |

These runs precede [the order for foreign keys](stream-foreign-key-order.md). Later ones, on two CPUs, read 221,000 to 286,000 changes a second; the two sets do not show what that order costs. [The release's](../../docs/performance.md#streams-and-import) have another consumer, and single-row transactions.

Of 130 simulator seeds, 19 rebuilt every table from a slot. In 13 the slot was invalidated, which led to [two bugs](../bugs/slot-invalidated-below-its-limit.md); the checker accepts it only on a disk without free bytes. One seed showed that `AppliedChangeChecker` expected a scan without a snapshot to wait for a proposed range removal.

A sweep of 10,000 full seeds with slots would cost 17 CPU seconds each. So the short backup scenario, at 5, now has two slots too. Its first thousands found [a low current LSN](../bugs/current-lsn-preceded-a-commit.md) and [a dangling deferred reference](../bugs/deferred-unique-ignored-the-blocks-cascade.md).
Three failures were the checker's, which read a replica that lagged, was arriving, or had left a node with a stale placement.

**Open.** Polls batched by node; spilling a transaction that exceeds the reader's memory.
