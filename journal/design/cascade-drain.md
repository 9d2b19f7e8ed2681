# Schema changes beside running cascades

## Problem

A version was rolled out only when every cascade of its predecessor had completed. During a delete of 500,000 descendants, `CREATE TABLE`
of an unrelated table took as long as the cascade: 9.7, 3.5 and 3.7 s. With a deep chain it took minutes. Worse, the waiting version was
already published. If it changed an action, or made a table read-only, deletes and inserts in other tables waited for 10 s and failed.

The cause was the rule that a cascade runs under the version that started it, together with the rule that at most two versions are live.

## Options

| Option | Verdict |
|---|---|
| Keep old versions for as long as a cascade uses them | Every node must hold, and a joining node receive, an unbounded list of catalogs. Not built |
| Store in each table the version that last changed it, and fence steps by that | An exact fence, but another stored field that each planner must maintain, and it refuses only steps that are harmless anyway (below). Not built |
| Let the receiver run an old step under its oldest live version | The least code, but then no fence refuses any step, and retiring a version means nothing. Not built |
| Drain only the cascades that a version affects. The driver of any other one answers a refusal by taking the version that it names | Chosen. The fence is unchanged, and the sender "plans again" as a statement does |

## Why it is safe

Version n *changes* a table if the table's definition, or a foreign key at either end of it, differs from n-1. A tombstone *reaches* the
child tables of its ranges, and all that CASCADE and SET NULL edges lead to from the tables in which it deletes. It is *affected* by n if it reaches a
changed table. The rollout of n now waits for the prepared transactions below n, and for the affected tombstones below n.

1. **The poll misses no affected cascade.** It is not atomic, so only roots are certain to be seen. A root outlives every tombstone that its steps
   created, and its ranges cover what they reach. A partition closes n-1 before it looks, and it waits for its prepared transactions and tests
   its tombstones in one turn, so no root below n appears there later. If a step finds another cascade's tombstone, that cascade has its own root.
2. **A cascade that was not awaited has the same steps under n.** A step reads only its edge, the child table's definition and the edges below it. All
   of those belong to reached tables, which are equal in both versions. By induction that holds for each later version that passes the cascade, and its reach
   is the same in all of them.
3. **A driver never takes a version that affects it.** A refusal names version m only if m-1 is retired, or the refusing node has m+1. Either shows that
   the rollout of m is complete, and that rollout would have waited for this cascade if it were affected.
4. **Writers still see the doomed rows.** The ancestor check (I10) walks from a doomed row up to a tombstone along edges whose child table is reached. A
   change of one of them, or a new edge below a reached table, is a change of that table, and waits as before. So I15 and I16 hold as they did.
5. **The root's own table may change.** Its row is gone, and its tombstone refuses every new reference, also under a new key. A change of its
   storage must wait. I first relied on the version that switches the storage, since it changes the keys that reference the table. That was wrong: a version
   is in use *while* its predecessor drains. Under it the parent was absent instead of tombstoned, and random seeds showed a doomed row moving to another parent.
   So the earlier version that makes the table read-only waits for the cascades that start in it.
6. **Steps of a completed cascade may now be retagged**, by a deposed leader or after a failover, and then run under other rules. They change nothing: the row no longer holds
   that reference id, and ids are never reused (I8). A step whose key no longer exists is answered as done. A tombstone with such a key counts as affected by every version.

Point 6 needed a change elsewhere. A table copy kept each row's creation stamp and dropped the stamps of later updates, which revived old reference
ids. Retirement had been hiding that. Copies now get new stamps.

A leader that lacks version n cannot compare it, and counts every earlier tombstone as affected. Step transactions of a passing cascade carry an old
tag, so the drain waits only for the transactions that were prepared when its request arrived.

The simulator tests these points. The exhaustive model of the original design was not extended.

## Finished ranges

A workspace's members are deleted in milliseconds and its tasks in seconds, so the root's ranges overstate what it can still reach. The first idea was to skip a
range that the leader knows to be finished. That is wrong. After the key is dropped, a dangling row may get an entry in that range, and the next leader would
scan the range again and remove the entry. So the root of a cascade that is older than 200 ms is replicated again without its finished ranges.
Deeper levels are not tracked: that would need one poll for each level.

## Waiting without holding others back

Passing unrelated cascades does not help a statement that is queued behind an affected job, or a delete that its version guards. So a statement now waits
*before* its job starts, and gives up its turn if that takes over 300 ms. It does so at most three times, since a busy cluster always has some cascade.
A job waits again after a backfill, which may have taken hours.

The metadata leader could have done the first wait by rejecting the request that starts the job. But a rejection promises that the job never starts, and a
delayed duplicate of the request could break that promise. The wait is a request of its own.

A cascade can still begin between the wait and the version. Statements that are held back then waited for 10 s, less than a cascade may take. They now wait for 70 s.

## Measurements

Three local nodes with two loops each on 6 cores of a shared machine, load average 25 to 31, 256 partitions. One client creates tables, 100 ms apart, while a cascade deletes 500,100 rows.
Each row is one start of a cluster. The first of its three runs is on cold JVMs.

| Version | Median of each run | Slowest of each run | Cascade |
|---|---|---|---|
| Drain of all cascades | | 9,746, 3,497, 3,687 ms | 10.3, 3.7, 3.9 s |
| Drain of affected cascades | 919, 605, 372 ms | 1,158, 725, 444 ms | 5.4, 2.7, 1.9 s |
| And a fence request counts as a client's read | 80, 58, 62 ms | 813, 292, 210 ms | 9.8, 4.8, 4.4 s |

I expected the second row to be enough. But a cascade runs at full speed on a loop that serves no reads, and each round of the rollout queued behind its batches.
The rows were not run alternately, and the cascade's time varies too much on this machine to show what the pacing costs it.
