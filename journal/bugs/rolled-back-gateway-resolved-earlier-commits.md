# A rolled-back gateway reported its predecessor's commits as resolved

**Found by** `kindb simulate --seed 8106968` at 83454bef, the only failure among the first 7,000 seeds of a sweep. The rule is as old as the commit protocol, so all releases have the bug.

**Symptom.** The audit found a row without its foreign key's index entry: one participant had committed an INSERT, and the other had aborted it. A cascade would have missed that row.

**Cause.** I first suspected the audit, and then a lost log entry. A trace of every replica's effects showed this order:

1. A clock jump had put the cluster's hybrid clock far ahead of the gateway's wall clock. The gateway sent both prepares, and stopped. One participant recovered the commit, and the other was unavailable.
2. The gateway restarted from an old disk, unnoticed, so its clock resumed 36 s below the transaction's id.
3. Its `ResolvedRange` began at that clock, which it read before any message. The range's end soon passed the id.
4. The first participant forgot the outcome. The second later asked for its vote, and got a no.

**Fix.** The range begins with the process's first attempt, when the node has its peers' clocks. And a leader accepts no range for an id from before its own restart: a peer that has not restarted disproves the rollback instead, and refuses the link.

| Rejected | Reason |
|---|---|
| A process id in each prepare, log entry and outcome | It is exact, but changes three formats and adds 8 bytes to each. There was no time to test that |
| A new leader delivers every inherited outcome | By estimate, half a million calls after the loss of a zone of 48 machines |
| A range begins after all nodes have answered | With one node down, a restarted gateway's outcomes would all need a delivery |

**Limit.** By argument, both rules can still fail together: the gateway commits before it has heard of the earlier clock, and a leader that never saw the gateway's lost writes learns of the commit after its own start. I did not produce that case.

**Cost.** A restarted leader delivers the outcomes from before its restart itself, if any remain. That was not timed.

**Tests.** `CommitterTest.resolvedRangeOmitsTheTransactionsOfAnEarlierProcess` and `OutcomeHorizonTest.rangeResolvesNoTransactionFromBeforeTheRestart`, each with a mutation. On its commit, the seed passes with either rule alone.
