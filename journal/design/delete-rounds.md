# Fewer serial rounds in deletes

**Problem.** A workspace delete waited nine times in series, and 21 times with a RESTRICT edge three levels down. It multiplies the queueing of each hop,
so it is the request type that limits the sustained rate.

All counts are from the simulated 48 nodes of `PacketCountTest`, with one request at a time and a workspace of 5 users, 2 projects, 12 tasks and 36 comments.
For the probe I added a RESTRICT edge to tasks. The client's round trip is not included.

## Each change alone

| Change | Request | Round trips | Other counts |
|---|---|---|---|
| The probe follows entries, and reads no row between its levels | Workspace, with a probe | 21.0 to 17.1 | 28 to 14 reads |
| | Project, with a probe | 14.2 to 12.2 | 12 to 6.5 reads |
| A step deletes a row whose SET NULL is still replicating | Workspace | 9.2 to 8.2 | |
| The commit's response waits for the cascade | Every small cascading delete | Unchanged | One call and one confirmation fewer: 4 calls for a task instead of 5 |

With [witnesses for reads](packets.md) too, the two deletes with a probe take 15.0 and 11.3 round trips.

The ninth round was a surprise. The assignee's SET NULL and the project's CASCADE reach a task at the same depth, and with twelve tasks some delete nearly always came second.
Only a delete may build on the proposed row. A repeated SET NULL would find nothing to write, and be reported after a confirmation of leadership, which can precede the entry's commit.

A probe that forwards itself from partition to partition would take one round trip for each level and one confirmation, against 1.5 for each level now. That is half a round trip for three levels, so I did not build it.

## Steps that leave while their parent's deletion replicates

This was the plan, with an estimated floor of four to five round trips. I rejected it on paper. It looked safe, since a row below a committed root is doomed whether or not its own deletion is durable. It is not:

- **The replication round is also the confirmation of leadership.** Task T was moved to another project before the delete, and a stale entry still leads to it. A deposed leader of T has
  not seen the move, finds the reference, and sends steps for T's comments. Their leaders are current, and delete live rows. A root cannot do it at all, because its commit may fail.
- **A lost deletion leaves a tombstone that no step waits for.** T's leader sends a step that makes child C a tombstone, and then fails. Another cascade deletes T first, meets C, and waits for the
  roots of C's cascade. Their repeated step finds the other cascade at T, so both finish while C works.

| Repair | What remains of the gain |
|---|---|
| Send the steps tentatively, and release them level by level once each leader is confirmed | Two of eight round trips for a workspace, at twice the calls. It does not solve the second case |
| Send only steps that can leave no tombstone, through a follower that vouches for the term | Half a round trip of six or eight; a whole one on three nodes, where the receiver is a follower. None for a task |
| Remove the entry in the commit that moves a row, and trust entries | The same as the last, but a wrong cascade would then depend on every writer and schema change, not on one comparison at the row |

So the floor for steps is two round trips for each level; [small trees](tree-deletes.md) now avoid them. The acknowledgement has never waited for the removal of tombstones, although the review that proposed this had assumed so.

## SET NULL on rows that are deleted anyway

48 of a workspace's 103 steps null a row that the same cascade deletes. I did not remove them. Running SET NULL last adds three round trips and keeps the calls. Holding such a step at its row until the
delete arrives costs nothing if the row is doomed, but a timeout if one row survives, as when a user has commented in another workspace. Those steps are about 1% of the mix's log entries.

## Outcomes that wait longer for another log entry

On 48 nodes, 29% of the mix's log entries hold nothing but the outcome of a commit. An outcome waits for the next tick, 50 ms on average, and a partition has eight other entries a second.
The commit "Let outcomes wait 400 ms for another log entry" tried a longer wait, and the next commit removed it.

| Wait | Simulated, 330,000 rows: log entries a request | Frames a request | List p99, ms | Three real nodes: CPU µs a request |
|---|--:|--:|--:|---|
| Next tick | 0.95 | 5.00 | 28 | 287; 294; 299 |
| 400 ms | 0.69 | 5.03 | 36 | 273; 307; 304 |

The real nodes had 4,096 partitions, 1.5 million rows and 25,000 requests/s on 12 cores of an otherwise idle machine, in alternating runs of 15 s.
I expected a quarter fewer entries to show in both frames and CPU. Pacing sets the number of frames, and the CPU did not fall. Meanwhile more lists met an unapplied insert and waited for its replication.
It could pay on saturated machines if reads took their rows from a known outcome without waiting. Removals of entries and tombstones are 2% of the entries, so I left their wait alone.
