# What an import checks before its irreversible step

## Problem

Independent model testers made `kindb import finish` succeed with other rows than its source had, in four ways: a failed reverse slot, a restored source, generated values, and keys whose type was converted.
All had one form. The stream was taken as proof of equality where it proves nothing, and the source's slot was dropped before the last step that could fail.

## Rule

The node runs every fallible step while it still follows, and then drops the slot. What the stream does not prove is compared or scanned.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Who creates the reverse slot? | The command, before the drain: the drained changes would return to the source. The command, before a drop of its own: it would need to reach the source in every cutover | The node. The name travels in the request's `reply` column, which a node of 0.4.0 ignores |
| How is an interrupted command noticed? | A second request that confirms the first: two more polls in each cutover | An advisory lock of its session. It outlasts the death of the command's node, which then leads to the next case |
| The slot is gone and the command is too | Opening the tables from the node: a later write to the source would still be lost without an error | The next command compares all rows. That also covers a drain by a node of 0.4.0 |
| How is a restored source noticed? | The WAL's end alone: a busy source passes the stored LSN, and a repeated `start` then resumes silently. Replaying from the slot and matching the last transaction: it misses a restore during the copy, and 0.4.0 stored none | The WAL's end for an early error, and the server's start time to decide on a full comparison |
| Which rows does `finish` compare? | All: `verify` took 197 s for 50.9 million rows | The tables with generated columns, unless the source has restarted |
| Where are checks evaluated? | In the follower: a violation in the WAL could never be corrected | In `finish`, for those whose parse tree in the source passes a collation to anything but an equality, or reads a converted column |
| How does `verify` get a snapshot without pausing? | `pg_export_snapshot` and the stream's xids: visibility order is not commit order, so the visible set is often no prefix of the stream. A pause with a timeout: never succeeds beside steady long transactions | The slot's creation runs beside the follower, which advances only to an LSN that was read before the creation was seen waiting |

Only the chosen options were built.

## Cost

One node of 2 GB with 8 partitions, beside PostgreSQL 15 on a shared machine under other load. The releases alternated. Seconds for the command `finish`, with one table of 500,000 rows:

| Table | 0.4.0 | Now |
|---|---|---|
| A check of comparisons and an inequality of text | 2.0; 2.2; 2.0 | 2.3; 2.2; 2.3 |
| A check with a regular expression | 1.9; 2.0; 2.1 | 2.6; 3.0; 2.6 |
| A deferrable unique key | 1.7; 2.0; 2.2 | 2.5; 2.6; 2.1 |
| A generated column | 2.1; 1.9; 2.1 | 6.1; 5.8; 5.8 |

In 8 runs of `verify` on each release, with 600,000 rows and source transactions of up to 1.5 s, the largest lag of a run fell from 531 to 1,292 ms to 100 to 217 ms.

The command was killed at eight times from 0.8 to 2.3 s after its start, and the source was then written. Three imports kept following and finished with the new row, three had already finished, and two were drained, and refused the repetition.

## Upgrade

Six imports were started on three nodes of 0.4.0, and finished with a reverse slot by the new command: one before the rolling upgrade, one during it, and four after it.
Of those four, 0.4.0 had drained one and stopped one at a deferrable key. All had the source's rows and sequence values. This was a single run outside CI.

## A source that is reverted with its memory

It keeps its start time, and its WAL can pass the imported LSN before the node connects again. So each connection needs a proof of the history. Only the chosen one was built.

| Proof | Verdict |
|---|---|
| None: compare all rows after any lost connection | Sound, but each failover would add a full comparison to the cutover |
| A value that the node writes into the source before each batch | 20 catalog writes a second, or a third slot |
| The slot's confirmed LSN equals the stored one | Fails whenever the node stops between a commit and its confirmation |
| Replay from the confirmed LSN, and match the last commit's LSN and time | Chosen. The confirmed LSN is reverted with the source, and only the node advances it |
| For the copy, whose snapshot is ahead of the stream: the publication's comment | Chosen. It is one write for each snapshot |

The start time is still compared, since a restore from files can pair a slot with the WAL of another time.

An import of 0.4.0 followed a source under steady writes through a rolling upgrade of three nodes, a `verify` and six more kills. In both runs it finished with equal rows, and no connection lost the proof.
