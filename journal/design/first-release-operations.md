# Operations performance in release 0.1.0

These runs describe release 0.1.0. [Performance](../../docs/performance.md) has the current figures.

What schema changes, moves and node failures cost while a cluster serves [the mix](../../docs/benchmarks.md#the-mix). All nodes and the
generator share one virtual machine with 32 vCPUs of an AMD EPYC and one disk, so there is no network delay. Each script
checks every answer against a model. "p99" is that of all requests; the slowest request type's follows in parentheses.
Every figure is from one run. The rarest types occur only about ten times in a phase, so their p99 is their maximum.

| Target | Result |
|---|---|
| A metadata-only change within 1 s | Met: at most 0.3 s |
| A foreign key on 10 million rows as fast as in PostgreSQL | **Missed**: 20 s against 5 s, or 8 s with the index |
| p99 within 50 ms during schema changes, and at 30 and 300 moves a minute | Met for all requests together; **missed** by the slowest type, with 60 to 114 ms |
| Every cascade within 60 s while 6 nodes become 24 and back | Met: 16 s for 500,000 rows. **Missed** once, with [a probe on too few CPUs](#growing-and-shrinking) |
| 30 moves a minute at 730,000 rows a partition | Just **missed** on 12 vCPUs, with 29 |
| A restart within 10 s at that density | Met: 5 s |
| Failover within 1 s | Met: at most 0.87 s |

## Schema changes

```sh
scripts/measure-operations schema --loops 6 --memory 12G --warmup 15 --duration 8 --skip-check
scripts/measure-operations postgres-key
```

Three nodes of commit 5f3492f, 4,096 partitions, 5,000 requests/s. The foreign key links 10 million children to 1 million
random parents. The metadata-only changes add and drop a column and change delete actions, one every half second.

| Phase | Statement | p99, ms | Deletes of parents that took over 50 ms |
|---|---|--:|---|
| Steady | | 3 (12) | |
| ADD FOREIGN KEY | 19.8 s | 26 (114) | 0 of 92 |
| 12 metadata-only changes | Median 0.17 s, at most 0.30 s | 5 (87) | 1 of 46, with 54 ms |

The last column shows what I15 and I16 held back. Those deletes are on the changed edge, and follow the delete of their
child. Three-copy PostgreSQL 15, without traffic, adds the key in 4.8 s and its index in 3.1 s more. KinDB always builds
that index, on every replica; [the journal](backfill.md) has the profile.

A backfill slows to its minimum pace when its requests take over 5 ms, and with thousands of partitions that is very slow.
With one loop a node and oversubscribed CPUs, 1 million rows on 4,096 partitions were unfinished after two minutes.

## Growing and shrinking

```sh
scripts/measure-operations resize --warmup 15 --duration 10 --giants 1
```

Commit 5f3492f, 256 partitions, one event loop and 1.5 GB a node, 5,000 requests/s. The mix includes deletes that RESTRICT
refuses. A workspace of 500,000 rows is deleted during each of the last two phases. `kindb check` is clean at the end.

| Phase | Replicas moved | p99, ms | The giant cascade |
|---|---|--:|--:|
| Steady, on 6 nodes | | 8 (30) | |
| Limit of 30 moves a minute | 4 in 10 s | 11 (60) | |
| Limit of 300 | 67 in 10 s | 13 (67) | |
| To 24 nodes, limit of 1,200 | 506 in 17 s | 210 (322) | 16.4 s |
| Back to 6 nodes | 578 in 16 s | 94 (253) | 14.9 s |

The limit counts partitions, and one move may replace several replicas. The 18 new JVMs are cold while the cluster grows.

With `--load-options=--probe`, a delete must first search its subtree. One event loop does that, and starts again if the
root's leader changes. With all 24 nodes on 12 vCPUs and 2,000 requests/s, such deletes took 56 s for 200,000 rows and 79 s
for 300,000 while the cluster grew, search included, and p99 was 2.4 s during the former.

## Large partitions

```sh
taskset -c 0-11 scripts/measure-operations density --warmup 15 --duration 6 --skip-check
```

Three nodes each hold 32 replicas of 731,250 rows and their index entries, at 5,000 requests/s. One is killed and
restarted, and then a fourth is added. Commit 324e7a1 ran on 12 vCPUs, beside other jobs on the same disk, and without
the final comparison of all rows.

| Phase | Result | p99, ms |
|---|---|--:|
| SIGKILL and restart | Accepts SQL 5.2 s after its start | 121 (168) |
| Moves to the new node | 24 replicas in 49 s | 49 (160) |

Without the mix, one node received 40 replicas a minute.

## Failover

```sh
scripts/measure-failover --rate 30000 --rows 300000 --warmup 15 --trials 3 --node-options '--memory 4G --loops 4'
```

Three nodes serve 30,000 requests/s, and each fails once in each way for 3 s. 24 probes update one row each through the
other two. The table has the longest statement of the slowest eight probes of each trial, in milliseconds: about that many
lose their leader. Commit 81f392b.

| Fault | Median | p90 | Maximum | Maximum while the node returns |
|---|--:|--:|--:|--:|
| None | 45 | 62 | 101 | |
| SIGTERM, as in a rolling restart | 89 | 105 | 110 | 210 |
| SIGKILL | 169 | 205 | 218 | 229 |
| SIGSTOP | 840 | 859 | 866 | 73 |
| Isolation | 791 | 814 | 851 | 54 |

No link went down before the first fault, so there was no spurious election. No statement on a running node failed,
including those of four more probes that run transactions, joins and cascading deletes. A client of a paused or isolated
node waits until its own timeout. With the CPUs oversubscribed threefold, commit d33c634 had waits of 1.7 s.

`scripts/check-disk-faults` passes with a restored disk, a wiped disk, full disks, and any two of three killed nodes.
