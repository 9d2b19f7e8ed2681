# A semi-join resolved the ties of DISTINCT ON in two ways

**Found by** an independent model tester of the planner.

**Symptom.** EXISTS over a join with `DISTINCT ON` and ties matched 0 rows, where each choice among the ties matches 10.

**Cause.** `SemiJoinRewriter` intersected the set form with the probe form. The probe's key moved below DISTINCT ON and selected an index that
yields the ties in the opposite order.

**Options.** Sorting the ties by all other columns would make the choice unique, but no index would serve that order. Forbidding only the intersection
leaves the switch between the forms during a statement, and the recheck after a lock wait.

**Fix.** A subquery in which a filter can reach a DISTINCT ON keeps its written form. LIMIT and windows stop a filter, so they need no rule.

**Cost.** Such an IN always computes its whole set, and such an EXISTS always runs for each row.

**Test.** `rewrite_preconditions.test`.
