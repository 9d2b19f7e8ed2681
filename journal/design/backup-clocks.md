# The clocks of a backup

## Problem

The coordinator's wall clock decided what expired, when a base was due, and which state a time meant. One step of it deleted history, stopped the bases, or restored the wrong rows.

## Expiry

| Option | Verdict |
|---|---|
| The median of the nodes' clocks | No help for one node, or when a time server steps them all |
| A cutoff that advances at most twice as fast as the monotonic clock | A clock that stays wrong halves the retention, and a base with a time in the past still expires its predecessors |
| **The measured running time, and the wall clock too** | Chosen. Each interval's end records the sum of its coordinators' monotonic time. It is a lower bound, because the time between two coordinators is unknown |

Cost: a stop or a downtime postpones the expiry by its length. The bases of 0.4.0 have no measured time, so they stay for one retention after the upgrade, and nothing expires during it.

## Times

| Option | Verdict |
|---|---|
| Bisect by timestamp, which ascends | It finds the wrong period too, whose cuts agree with the hybrid clock |
| End the chain at a step | It costs a base, and cuts the log that an undo reads |
| Read all manifests to find the steps | 120,000 objects for a week |
| Record the steps in the index | Alone, it misses a leader whose clock is wrong from its start, and it shifts all times of a long wrong period |
| **The median of the metadata voters, and the recorded steps** | Chosen. With three voters one wrong clock changes no time. The steps cover one node, and steps of all |

A time that a step has skipped or repeated is refused, and the error names the ends on both sides, which stay restorable. A forward jump across a change of the coordinator is no step, since the cluster may have been down; it is refused once a later clock falls back into it.

Cost: one round trip for each interval, or 500 ms while a voter is silent, and 3 numbers for each end of a step, of which the index keeps 256.

## Limits

- A cluster of one node has no other clock. If that stays wrong for longer than its error, the times in between are those that it showed, as `now()` did.
- 0.4.0 recorded no steps. In its part of a backup, the search only refuses an interval that ends after the backup's last time.
