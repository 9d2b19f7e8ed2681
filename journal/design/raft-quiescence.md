# Raft without heartbeats

**Problem.** With 4,096 groups, per-group heartbeats cost a library 4 to 7% of a core at a one-second
interval, and failover within a second needs ten times that rate. Liveness is therefore tracked per
node pair. That removes the message on which Raft relies to repair every lost message and stale belief.

**Choice.** Whoever lacks something keeps asking: a leader until reachable members have its log, a
follower until its log is committed, a leaderless replica until it has a leader. There is no "quiesce"
message to confirm. Four idle nodes with 4,096 groups use 0.02 to 0.04 cores in total.

Heartbeats are one-way and say whether the sender hears the recipient. Ping and pong would double
the messages. Plain one-way heartbeats would leave followers content for ever with a leader that can
send but not receive.

## What the simulator found

The first 100 seeds passed, which proved little. No run has violated safety. Every defect was a
crash or a stale belief that heartbeats would have repaired:

| Frequency | Defect | Fix |
|---|---|---|
| 35 in 4,000, both together | A node elected while its own removal was uncommitted was a learner in its log, and planned its own promotion | A leader that is not a voter only hands over |
| | Such a leader was deposed and never told: stale `TimeoutNow` had no answer | Stale requests and absent replicas always answer; a leader may ask about its own membership |
| 1 in 1,000 | Such a leader stepped down and deleted its replica. A follower still saw its *node* alive and refused pre-votes | A follower that refuses a pre-vote asks its leader |
| 1 in 6,000 | The same, with no pre-vote at all, because every voter followed it | A follower polls a leader that is not a voter |
| 34 in 1,200 with a restored disk | A restored replica waited for reports from voters that had all been replaced | A freshly confirmed leader's report is enough |

I had reasoned that a leader is never removed, because it transfers first. That missed the voter whose
removal is uncommitted, which must be allowed to campaign or a change from two voters to one can
deadlock. Four of the five defects come from that one case.

## A finished move that was undone

Two of 100,800 whole-cluster seeds (5292554 and 5472169 at 4f7ec07) left a partition without a leader for good. A move off a
decommissioned node had finished, and the node had been removed. The partition's next leader still had the older placement, and
moved the group back: it promoted the removed node, which had not stopped yet. With four voters, of which one then stopped and one
lost its disk, no majority remained. I had assumed that Raft makes a stale target safe. It keeps the log safe, but not the replica
count. Each assignment now counts its moves, the configuration records that count, and a leader refuses a lower one. A target that
changes no member is recorded too, since it may cancel a move that another leader has yet to start. The report of a finished move
carries the count instead of the voters, so a late report cannot finish a later move to the same nodes.

## Does the simulation detect anything?

Each rule was removed in turn, for 300 seeds.

| Mutation | Failing seeds |
|---|---|
| No storage flush before a checkpoint is published | 300 |
| A checkpoint omits unapplied entries | 299 |
| A snapshot file is not synced | 210 |
| Votes ignore the log | 143 |
| A removal notice is always obeyed | 26 |
| Reads are not confirmed | 19 |
| An even number of voters commits with half | 15 |
| A follower acknowledges before its sync | 7 |
| A leader counts itself before its sync | 6 |
| A non-voter counts its own vote | 1 |
| A follower never asks for the commit index | **0** |
| No guard for a restored store | **0** |
| Keys are replaced before the image is durable | **0** |

The three survivors have scripted tests (`RaftGroupTest`, `LostWritesTest`, `MoveTest`). Mutation also
showed that my first test of a restored leader passed without the rule that it was written for, because
the up-to-date node happened to win the election; the rule is now scripted on the core.
