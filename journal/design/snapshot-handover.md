# Snapshots across a leadership transfer

## The problem

While a node joined, 14 to 20% of streamed range queries and half of all read-only `REPEATABLE READ` transactions got 40001.
Removing the old replica was not the cause, since a pin outlives it. Both causes were state in the leader's memory:

1. **Before-images.** A new leader's history began at its election. A snapshot is pinned after 1 s, so until then the transfer of any one partition ended it.
2. **Barriers.** A global snapshot needed every partition to keep its leader through two rounds.

I first fixed only the first, and took the second for a matter of latency. On 4,096 partitions with slow rounds and up to 20 moves a second,
one query then ran for 51 s and failed. I inferred the second cause from the code, and did not trace that run, which also had less CPU than the later one.

## Options

Only the last was built. The others were judged from the code.

| Option | Verdict |
|---|---|
| Pin every global snapshot at once | Each short scan pays a request and a storage snapshot per partition. Streamed results already did, and still failed |
| The old leader serves earlier timestamps for 3 s | It does not learn the outcomes of its prepared transactions once it is removed. Gateways must remember it, and new pins land on the node that is leaving or slow |
| Followers always record before-images | A storage read for each replicated update, on replicas that cache nothing |
| Delay a transfer until no snapshot is young | Overlapping reports delay it without a bound |
| **Append the history and the barriers to the log, as for row locks** | No change in gateways or Raft. Two more log entries per transfer, and none without a recent global snapshot |

[Partitions](../../docs/internals/partitions.md#reads-across-a-leadership-transfer) has the argument. These details were needed:

- Before-images were recorded when a change was applied, so a handover would have missed the proposals in flight. They are now recorded at the proposal.
- The commit of an inherited prepared transaction made all earlier timestamps unavailable. Its replaced rows now travel too.
- "No effect since the handover" proves that the before-images are current, but not the barriers: an intermediate leader could let one expire without a log entry.
  So the successor commits an empty effect before it changes a barrier.
- Each before-image keeps its age. Otherwise repeated transfers would resend it for ever.
- A pin whose confirmation met a transfer stayed on the old leader for 60 s, unknown to its gateway. It is now removed.

## Results

Single runs of four nodes on three CPUs of a machine with a load average near 60. The counts of failures matter, not the rates.

| Failed reads during a join | 0.3.0 | Before-images only | With barriers |
|---|--:|--:|--:|
| Range queries: 4,096 partitions, 1,200 moves a minute, 45 s | 7 of 8 | 1 of 1 | 0 of 99 |
| Reports of 1.5 s beside a writer: 256 partitions, 30 moves a minute, 60 s | 149 of 282 | 0 of 255 | 0 of 297 |

## What remains

A pin is a local storage snapshot, so it ends with its process. Moving it would mean copying the partition once for each reader.
A stopping node instead waits 10 s for its pins, which fits its shutdown timeout of 25 s. A decommissioned one waited without a bound, and now waits an hour.
A longer reader gets 40001.
