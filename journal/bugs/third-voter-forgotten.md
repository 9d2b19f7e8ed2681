# A rollback erased the addition of a third voter

**Symptom.** Lost commits in a scripted trace, and a stale read in seed 7005017 of `RandomFaultTest`. They were listed as two bugs, the second blamed on read confirmation.
A trace of configurations and elections showed one cause: voters 1 and 5 added voter 2, which only 1 and 2 stored. Node 1 was rolled back, and 1 and 5 recovered as a group of two.

**Cause.** The [restart rule](../design/restart-rule.md) needs an intact holder among the old voters too. A quorum of three includes only one of two old voters, so a single rollback breaks that.

| Option | Result |
|---|---|
| Both old voters must acknowledge the addition | Safe, but stalls if one is suspect: its rejoin entry cannot commit, and the other two keep winning ordinary elections |
| The same, and a forced recovery election | Not built: a third kind of election |
| A majority of the old voters must have *stored* it | Chosen. A recovery needs a suspect's vote too, and the suspect refuses an older log. If the suspect is rolled back again, the other old voter is the intact one |

**Cost.** While the addition is uncommitted, the group tolerates no more failures than before it. A leader that cannot reach that majority stops serving.

## A conflict that was compacted

A machine that is rolled back together with its tmpfs passes as restarted, and can start a second history. If that history was compacted before the replicas met, its snapshot replaced the first without a report.
The log now keeps the first index of its last 64 compacted terms, in images and snapshots too, and the recipient of an offer compares its last committed entry with them. Terms have random bits, so two elections differ.

A hash chain over all entries would also reveal two histories within one term, which needs a leader that resumes with its old memory. It was not built: it costs every entry on every replica, and the sender would need the hash at any index that it has compacted.
