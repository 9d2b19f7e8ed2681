# A cleanup query extended the retention of outcomes

**Found by** the simulator, in one of 900 seeds: an outcome was still stored 60 s after the faults. An independent model tester isolated it.

**Cause.** After a commit of more than eight partitions, each participant asks the primary whether it has forgotten the outcome. That query has an old id by design,
and `OutcomeHorizon` took it for overload. The loop then kept all outcomes for 30 s instead of 5 s. Nothing was lost or wrong.

**Wrong guess.** A leaked lock. The outcome went 0.4 s after the check's limit.

**Fix.** Queries of the class `CLEANUP` do not count as late requests.

**Test.** `OutcomeRetentionTest.forgetsOutcomesSoonAfterAWideCommit` failed before the fix.
