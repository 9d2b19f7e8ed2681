# Recorded histories

## The checker

The checker was written from the documentation alone. Rules per scenario were rejected for a linearizability search,
because a rule misses what its author did not foresee. No request spans two families of rows, so each search is small and a
family keeps only its possible states. A group of 1,000 rows that are written together is one element of that state.
Each DDL statement drops an object that only its predecessor has, so a delayed duplicate cannot restore an old rule.
It passes on PostgreSQL 15, and `HistoryCheckerTest` plants a violation of each of its ten rules.

## Runs on 5adbe1d

A local run of 60 s on four nodes, with SIGKILL of two single nodes and then of all, had no violation in 1,086 families.

The long run used six, then eight, two-core servers and a client on separate virtual machines, 256 partitions,
`cascade_wait=0` and about 850 requests a second, which kept the servers near 85% CPU. Its first 20 minutes had power loss
(single nodes, and twice all), two-way and one-way partitions, pauses up to 80 s, delay, 5% and 25% packet loss, a slow disk,
clock steps of +300 s and -3,600 s, one replaced machine, two joins and 683 acknowledged schema changes.

| After 20 minutes, 45,488 families | Count | p50 | p99 | Maximum |
|---|---|---|---|---|
| Cascades, narrow families | 43,268 | 0.21 s | 2.1 s | 25.8 s |
| Cascades, thousands of rows | 223 | 2.6 s | 67 s | 76 s |

- Four cascades were not confirmed within 60 s. No read that began after 60 s found an orphan. Under DDL every second, reads
  of several seconds were refused repeatedly with 40001, one family for about 100 s.
- The checker reported one `SAVED_WRITES` violation: family 40777 read a balance of 2 where the model had 6.

## Seeds

| Commit | Seeds | Failed | Causes |
|---|---|---|---|
| 5d51607 | 1,600 | 14 | 3: RESTRICT did not refuse an expanded delete (fixed in a004962). 11: moves did not complete |
| a004962 | 6,000 | 18 | 1 wrong total, 3 moves, 14 not linearizable (mostly 23505 for a doomed row) |

A seed cost about 0.9 core-seconds. Seed 7 of 5d51607 had the same trace hash on four virtual machines.

## The whole record, and a second run

The full 30 minutes had one `SAVED_WRITES` alarm, a fault of the checker: two reads that were equal to the microsecond became
one element of a set. With an id for each exchange, the same record passes. The result of `kindb check` after that run was
not kept. A run of 7 minutes on 3442e38 had no violation and a clean `kindb check`.

## 100,800 seeds

On 3442e38, 99 failed. On 4f7ec07, 29 failed: 27 were not linearizable, and in 5292554 and 5472169 a statement had no answer
for 120 s ([since fixed](raft-quiescence.md#a-finished-move-that-was-undone)). That sweep covered 5.4 million simulated seconds, 102 million operations, 1.4 million moves, 2.4 million cascade
steps during a move, 12.8 million fence refusals and 430,000 commit recoveries. Thirteen failures were read; the causes are
inferred from their histories and the code.

| Seeds | Cause | State |
|---|---|---|
| 8, such as 5390990 | A row with a CASCADE and a RESTRICT reference was added after a transaction's probe, and the expansion of the delete removed it unchecked | The expansion now checks. No scripted test yet, and no sweep since |
| 5550649 | The transaction deleted such a row explicitly | Open |
| 5250365, 5320340, 5440852 | 23503 while a transaction replaced the parent: a UNIQUE entry was read before that commit, and its row after it | A lookup by UNIQUE key scans again after it finds a stale entry (`UniqueKeyRaceTest`). The same race hid a 23505 until COMMIT |
| 5311107 | 23503 for a delete: its probe read a child, which was then deleted, and found a blocker of a new row with the same key | The path to a blocker, the blocker and its ancestors are read again before a refusal (`ProbePathTest`) |

The workload had been narrowed to avoid a UNIQUE value that a transaction takes and releases. That hid a fault, so
`TransientKeyCheck` now checks such values at commit, and the workload draws them again.

The first fix for a cascade across an action change refused a transaction when any foreign key changed, which ended 713 of 800
differential cases. It now compares only the keys below the deleted tables.

## The release candidate

The work on speed and scale had changed the protocols, so both checks were repeated from 910f039. A reading of the checker
against the promises found a rule for each. It does not verify that faults or moves took place, or the SQLSTATE of failed DDL,
and a cascade that no read confirms within 60 s is counted but does not fail the run.

### History

Five two-core servers started, and the workload had its default rate. Moves were limited to 40 a minute, so that each change of
membership overlapped several faults.

| Kind | In 30 minutes on 910f039 |
|---|---|
| Power loss | 8 of one node, 1 of two nodes, 3 of all |
| Partitions | 5 two-way and 4 one-way, of 15 to 25 s |
| Pauses | 4 of one node, up to 80 s; 1 of all |
| Network and disk | Delay up to 200 ms; 5%, 10% and 25% loss; reordering and duplicates; a disk at 100 operations a second |
| Clock steps | +300 s, -3,600 s and +3 s, each undone later |
| Membership | A join, a destroyed and replaced machine, and a decommission |
| Schema | 780 acknowledged changes |

There was no violation, no node halted, and the logs that were kept had no error. The slowest cascade of thousands of rows took 24 s,
against 97 s on 5adbe1d, where 6 were not confirmed within 60 s. The two runs had different machines and fault schedules.

After the fixes below, the nodes lost power and restarted on 05804d7 for another 4 minutes, with a join, power loss of one node and of
all, both kinds of partition, a pause, delay, loss and a clock step. There was no violation. The 30 minutes were not repeated.

### Seeds

Each machine ran consecutive seeds from its own first seed until a deadline. A seed cost about 0.57 core-seconds in JVMs that ran
8,000 each, with the parallel collector.

| Commit | First seeds | Failing seeds | Cause |
|---|---|---|---|
| 910f039 | 7,000,001 + 20,000 i, on 12 machines | 7003659, 7144858, 7161740, 7165392, 7222803 | [Two faults in a block's deletes](block-history.md) |
| | | 7148380, 7166583 | The model ignored an update that set a nulled reference again after its foreign key was dropped. It now requires the stored value, and rejects NULL |
| 56fab5a | 8,000,001 + 30,000 i, on 6 | None | |
| 60b4205 | 9,000,001 + 30,000 i, on 6 | 9003184, 9062337 | [A doomed row's new primary key](block-history.md) |
| 05804d7 | 9,300,001 + 30,000 i, on 6 | None | |

The seven seeds of 910f039 pass on 60b4205. That is weaker evidence than the scripted tests, because a change of the code can change a
seed's trace. The fault of 60b4205 did not appear in the 123,546 seeds before it, so a clean sweep of 15,000 seeds says little about
faults of that frequency. The sweep of 05804d7 was stopped before its end.

## Three key layouts

A second reading of the checker against the promises found a rule for each, but a workload that reached none of the paths for
co-located rows. The tables now exist in three layouts under one specification. A family has a workspace above its projects, because
range deletion needs a root whose whole key is the prefix. A layout with the project's id in every key was rejected: a client would
have to read a task's project before each write, and that race has errors of its own.

| Addition | Rule in the specification |
|---|---|
| A key is inserted again | Its cascade is complete at that instant. 23505 requires a row that may be present |
| A key changes | Every reference changes with it, and a new reference to the old key fails |
| A block | Its write and its transfer take effect at one instant |
| A list of one project's tasks | Its length lies between the live rows and the live and doomed rows |

PostgreSQL found one error in the new client: a read by reference missed the rows whose key had changed.

JFR's method timing confirmed that the paths are reached. In 100 s on four local nodes it counted 6,047 local cascade steps,
33,617 direct insert commits, 12,881 patches in blocks and 74,944 updates of cached scans, but only 4 range deletions of a subtree.
So a wide family now starts every second instead of every five, and the additional ones are co-located.

Two local runs, of 200 s and 420 s with 21 kills and 21 pauses in all, had no violation in 23,302 families.
Two faults that were planted in the server were both found: cached scans that ignore inserts (347 of 744 families), and local
cascade steps that take no row locks (20 of 1,483).

### 12 minutes on 464276d

Five, then six, one-core servers ran `--duration 720 --rate 25 --width 600`, at about 80% CPU in one sample. Moves were limited
to 40 a minute, so the join and the replacement, of 128 replicas each, overlapped several faults.

| Kind | In the first 10 minutes |
|---|---|
| Power loss | 3 of one node, 2 of all |
| Partitions | 2 two-way and 1 one-way, of 15 s |
| Pauses | 20 s of one node, 6 s of all |
| Network | Delay of 100 to 150 ms; 10% loss with reordering and duplicates |
| Clock steps | +300 s and -3,600 s, each undone later |
| Membership | A join, and a destroyed and replaced machine |

With 152 acknowledged schema changes there was no violation, every cascade was confirmed within 60 s, and the logs that were kept had
no error. Small cascades had a p50 of 0.9 s and a p99 of 10.4 s, against a p99 of 2.0 s on 910f039. The servers had half the cores, and the workload
and the fault schedule differed; the causes were not separated.

`kindb check` found no violation, but did not compare 85 replicas and exited with 1. A one-way partition that was meant for the end of the load
started late, during the audit, and the machines were released before that result was read. So this run does not show that all replicas
were equal. The audit was complete and clean after each local run with kills and pauses, and after 50 s with two kills on bac2999.

## Results of release 0.1.0

The histories ran on 5 to 6 servers and a client, each a virtual machine, with 256 partitions and `cascade_wait=0`.
Faults included power loss of one node and of all, two-way and one-way partitions, pauses, delay, packet loss and clock steps,
during moves and DDL. The sections above list them, and each failing seed.

| History | Size | Violations | `kindb check` | Small cascades: p99, maximum | Cascades of thousands of rows: p99, maximum |
|---|---|---|---|---|---|
| 464276d, one-core servers, also with a replaced machine | 12 minutes, 11,844 families, 302,139 requests | None | No violation, but **incomplete**: it ran during a network partition, and did not compare 85 of 768 replicas | 10.4 s, 20.9 s | 23.2 s, 35.7 s |
| 910f039, two-core servers, only the scattered layout, also with a replaced machine and a decommission | 30 minutes, 62,066 families, 1.4 million requests | None | Clean | 2.0 s, 25.7 s | 20.0 s, 24.2 s |

Every cascade was confirmed within the promised 60 s, outages included.

On commit 464276d, all 100,000 simulator seeds from 14000001 passed. They covered 5.9 million simulated seconds, 101 million
operations, 1.5 million moves, 3.1 million cascade steps during a move, 7.3 million fence refusals and 625,000 commit recoveries.
Seed 14000001 had the same trace hash in two JVMs. The later fix in bac2999 has a scripted test, but no large sweep.

Known exceptions: none. However, [earlier sweeps](simulation.md#the-large-sweeps) found faults that appeared in one seed of
20,000 to 100,000, so others that are as rare may remain.

## Mutual exclusion

A client holds a row lock at least from the response to its locking read until it sends COMMIT. Two such intervals with conflicting strengths must not overlap
if both transactions commit. That needs no search and also covers transactions that write nothing. A counter in another partition adds the check that a holder sees
its predecessor's write. One transaction in 200 holds its lock for up to 4 s, since a failover would otherwise rarely fall inside one.

On 62c4925, `scripts/measure-operations history` ran 300 s with 9 kills, 15 pauses and 163 moves. Of 17,597 such transactions, 17,548 committed, 15 got 40001 and 34 lost
or had no connection. No guarantee was violated, and `kindb check` was clean.

## Acknowledged cascades and lookups

The default `cascade_wait` became 60 s, with the promise that no descendant is readable after an acknowledgement without a NOTICE. Every recorded
client had a wait of 0, so nothing checked that on real processes. Nor did any request take the server's path for a query of one row by its key.

| Option | Verdict |
|---|---|
| A delete without a NOTICE is atomic with its cascade | Wrong: a concurrent read may see the cascade in progress |
| No read that starts after the response has an orphan | It misses writes and lookups, and a concurrent delete makes orphans of its own |
| The completion is a second invocation with the delete's interval, which is possible only while the deleted row is absent | Chosen. The search is unchanged, and covers every kind of request |

A read that finds a task absent removes the model's path from the project to that task's comments, so the completion would have spared exactly the
rows that an overlapping cascade leaves. The model therefore keeps each group's last written reference. Wide families now race a second delete.

Two faults were planted in the server, each for 45 s on three local nodes. The unmodified server passed, and so does PostgreSQL.

| Planted fault | Families with `ACKNOWLEDGED_CASCADE` |
|---|--:|
| No NOTICE after an expired wait | 57 of 1,071, and 9 under other rules |
| A step ignores the tombstone of another cascade | 2 of 1,068 |

## Release 0.2.0

### Seeds

On c438efdd, all 100,035 seeds from 3,000,001 passed, in 44 core-hours. They covered 7.5 million simulated seconds, 103 million operations, 1.5 million moves,
3.1 million cascade steps during a move, 46 million fence refusals, 470,000 commit recoveries, and 61,000 emptied or restored disks.

### Histories on c438efdd

Witnesses need a gateway without a replica, so four nodes suffice. Relays need a node that is not a replication peer, and a loop that paces: 1,000 messages a second to nine
peers. No earlier history had that. So one cluster had 28, then 30, two-core servers and 512 partitions, with two recorders in two databases and the mix at 6,000 requests a second.
JFR's method timing on one server counted 79,306 responses through a witness, 365,412 choices of an overlay route and 224 detours in 150 s, and on another 56,248, 332,671 and 264 in 120 s.
Neither refused a claim, so only the simulator is known to reach that path. A second cluster had 5, then 6, three-core servers with two loops and `--memory 1G`, 128 partitions, one recorder and the mix at 500.

| Kind | In 400 s, on each cluster |
|---|---|
| Power loss | 2 of one node, 1 of all |
| Kills | 3 nodes at once, or 1 of the small cluster |
| Partitions | 2 two-way, 2 one-way and 1 that third nodes bridged, of 10 to 12 s |
| Pauses | 2, of 3 to 10 s |
| Network and disk | 3% loss, or 10% in the small cluster, with reordering and duplicates; 25% loss on one node, or a disk at 100 operations a second |
| Clock steps | +300 s, or -3,600 s; undone after 15 s |
| Membership | Joins and an emptied disk, at 60 or 40 moves a minute |

| Recorder | Families | Deletes without a NOTICE | Small cascades: p99, maximum | Large cascades: p50, maximum | Not confirmed in 60 s |
|---|--:|--:|---|---|--:|
| Large cluster, first | 14,532 | 13,855 | 3.8 s, 19.7 s | 2.5 s, 192 s | 11 |
| Large cluster, second | 14,467 | 13,624 | 4.0 s, 16.8 s | 2.7 s, 132 s | 8 |
| Small cluster | 13,927 | 13,417 | 1.9 s, 16.5 s | 1.0 s, 22.4 s | 0 |

There was no violation and no logged error, both mixes agreed with their models, and `kindb check` was clean in all three databases.

The 19 unconfirmed cascades were in wide families that are not co-located, and were acknowledged from 182 s on. For 18 of them the first read that succeeded had no orphan, and 11 had been
acknowledged as complete. Such a read names about 12,000 keys, in every partition, and restarts when one of its tables changes. Its failures were mostly the client's timeout, and otherwise an old
catalog or no consistent snapshot. The shares of outages, schema changes and load in that were not separated. The same starvation appeared on 5adbe1d.

The check of the smallest history took about two minutes, with the samples of its stack in the hash of an exchange. With invocations hashed by id it takes 39 s, on another machine.

### The repetition on 7bb81f99

Row locks, pacing, the health monitor and the scheduling of cascades changed afterwards. All 30,000 seeds from 3,200,001 passed. The histories were repeated on new machines, with the first 300 s of the
same schedule. One server counted 78,440 responses through a witness and 318,490 overlay routes in 150 s.

| Recorder | Families | Deletes without a NOTICE | Small cascades: p99, maximum | Large cascades: p50, maximum | Not confirmed in 60 s |
|---|--:|--:|---|---|--:|
| Large cluster, first | 10,614 | 10,128 | 6.5 s, 18.9 s | 3.0 s, 77 s | 1 |
| Large cluster, second | 10,644 | 10,042 | 4.1 s, 19.4 s | 2.9 s, 96 s | 5 |
| Small cluster | 9,899 | 9,432 | 2.0 s, 16.6 s | 1.1 s, 29.4 s | 0 |

There was again no violation and no logged error, and both mixes agreed with their models. A first audit of the large cluster ran beside the final reads, and the script stopped it after 30 s without a result.
The next was clean in both databases, as was that of the small cluster.
