# Ordinary events sent a long chain to steps

**Found by** an independent model tester.

**Symptom.** One commit deletes a chain of 150,000 rows in 29 s on three local nodes. After each of these events it took steps instead, and over 60 s.

| Event | Cause | Fix |
|---|---|---|
| Five earlier deletes of childless rows, with a chain of 80,000 | `TreeDeletePolicy` skipped the search | A delete that its leader refuses for a permit still searches |
| An unrelated `CREATE TABLE` every 5 s | The commit had the catalog version of the search's start. The third attempt took its refusal for a reason to use steps | A deep search confirms its version, and the commit continues under equivalent ones |
| A pause of 0.4 s of one node | The search ended at any row whose partition seemed unavailable, and at any request of over 1 s | A deep search waits for up to 10 s, and tests availability once, before its commit |

The rules had been made for trees whose search takes milliseconds and whose steps are cheap. With the fix, the three cases took 28, 23 and 30 s, in one run each.

**Cost.** A search of over eight levels takes one more round trip. A giant delete from a table with a low score now wastes a search, as those from other tables did. During an outage a deep delete can commit up to 10 s later.

**Wrong guess.** A single `CREATE TABLE` seemed to be enough. That was the first DDL of its node, and probably stalled it: after five earlier ones it only repeated the search.

**Open.** An event in the first eight levels, or a longer outage, still leads to steps. That is the known issue of chains that one commit cannot delete.

**Test.** `TreeDeleteTest.chainNeedsNoStepAfterDeletesOfChildlessRows`, `chainNeedsNoStepBesideUnrelatedSchemaChanges` and `chainNeedsNoStepAfterAPauseDuringItsSearch`.
