# Snapshots stalled all writes while one node was slow or one partition unavailable

- **Found by:** An independent model tester (fixes of dumps and snapshots).
- **Symptom:** With one link delayed by 100 ms and two or three REPEATABLE READ transactions a second, updates of healthy partitions fell from over 200 a second to between 4 and 20. With an unavailable partition and 15 such readers a second, they fell from 198 to 8.
- **Cause:** Nothing limited the share of time that [snapshot barriers](snapshot-contains-later-writes.md) took. Each lasted for the round trip to the slowest leader, or until its timeout. Every reader started with a timeout that was too short, and one that failed left its barrier open.
- **Fix:** Once a round has taken more than 25 ms, the gateway's readers first measure a round without a barrier, which fails if a partition is unavailable. If rounds stay slow, they wait for a common instant of the hybrid clock, so the barriers of all gateways overlap. A failed reader closes its barrier. The barrier itself is unchanged, so no answer depends on these times.
- **Rejected without a trial:** A budget in each gateway, because the gateways' shares add up. A budget in each partition, because a client that writes to all partitions would meet their barriers one after the other.
- **Measured:** One run of each case on a shared machine, in updates a second without and with readers: 477 and 467 with the slow link, 606 and 439 with the unavailable partition.
- **Cost:** While rounds are slow, a certain snapshot takes two more rounds and waits for up to 12 further ones, at most 4.1 s. Barriers then take about a sixth of the time at most, or more if a round exceeds 700 ms. A commit that meets one still waits for it. Each event loop learns of a fault from a barrier of its own, which lasts up to 100 ms. Barriers of faster rounds are not limited: with a link delayed by 10 ms, 15 snapshots a second reduced the updates from 236 to 113 a second.
- **Test:** `SnapshotBarrierTest`.
