# Stalls while leaders change

## The problem

On 48 machines at 50,000 requests/s, a node's return delayed 8,122 statements by over 1 s, and a zone's loss up to 9,300 in each 10 s ([the record](pacing-controller.md)).
Nearly all were writes, and their number was about that of the connections. The suspects were the transfer of leaderships and the catch-up.

## The cause

**Both suspects were wrong.** `FailoverBenchmark` kills and restarts a zone of 48 simulated nodes. At 25,000 uniform requests/s on the tunnelled network, p99 stayed below 205 ms throughout.
But it counted seven global snapshots, although the mix has no statement that needs one. A read that met a new leader, which has no before-images, took a global snapshot, and its barrier delays every commit of the cluster.

That needs a row that changes during the statement, so it is rare in uniform traffic. Real traffic has hot parents, whose lists then restarted for seconds. So I added two REPEATABLE READ reports a second to the benchmark, and got the real symptom: only writes stalled, for seconds, for as long as leaderships returned.
Nine local nodes with 4,096 partitions showed it too: in the 20 s in which a zone took its leaderships back, 401 writes took over 1 s, against one in the other five minutes.
That the 48 machines stalled for this reason is inferred; they logged no barriers. A barrier of over 250 ms is now logged.

A barrier was slowest exactly while leaders changed:

1. One outdated route voided the whole round, which then asked all 4,096 partitions, 256 at a time. Its timeout grew with that duration, up to 3.2 s.
2. A node that had lost one leadership was presumed to have lost all, so one round redirected all its routes.
3. A redirected request reached the transfer's target before that could serve, and began a search. A loop may ping each of 48 nodes only every 48 ms.

## Changes

The benchmark with `tunnelled 4 kill 16 2`, one seed. The figures are for the 14 s after the zone's return, whose steady p99 is 47 ms.

| Build | Worst second's p99, ms | Slowest request, ms | Slowest report, ms |
|---|--:|--:|--:|
| A small statement restarts without a barrier; reports are unaffected by that | 1,385 | 3,039 | 10,871 |
| Also, a loop's answer omits the partitions that it does not lead, and rounds ignore presumed resignations | 967 | 1,184 | 4,355 |
| Also, a replica between two leaders holds requests for 80 ms | 117 | 221 | 825 |

The first change alone removed the three barriers of the zone's loss under the uniform mix, and its slowest request fell from 1,607 to 1,012 ms.

On 24 machines at 25,000 requests/s, with these changes, a node's loss and return were then invisible. A zone's loss had a p99 of 1.6 s in its worst second, and of 200 ms after 7 s. Its return had 325 ms in its worst 10 s, with a third more messages. No barrier was logged, and nearly all statements above 1 s were lists.

Two later changes:

- A node counts as resigned only after three redirects without an answer between them. Without reports, the benchmark's worst second of the return fell from 20.0 to 18.5 frames a request, and its p99 from 30 to 28 ms.
- The old leader holds requests during a transfer too. At first it redirected them to a target that still named it, and I had raised the limit on redirects instead, which a slow disk defeated.

On nine local nodes with 4,096 partitions, the slowest request of the other clients after a node's return fell from 6.7 s in release 0.3.0 to 0.1 and 0.2 s, and after a zone's from 11 to 0.5 s. That includes the warm-up and every other change since. Two runs logged no barrier, and 485 of their 529 statements above 1 s were SELECTs.
A starved node still missed its goal, at 2.6 and 5.7 s, and the pool had 2.5 to 2.8 s in a rolling restart. [Both ended later](zone-loss.md#a-starved-node).

## Not built

| Option | Why not |
|---|---|
| Hand the before-images over in every transfer | It adds a replication round to each transfer, and does not help after an election |
| Ask all partitions at once, without a window | Each waiting report would hold 4,096 requests |
| Share one barrier among the waiting statements of a loop | It is the next step for many reports a second. It does not shorten one barrier |
