# An UPDATE by key ignored a condition beside a LIKE

**Found by** an independent model tester of the planner.

**Symptom.** `UPDATE tasks SET body = 'x' WHERE id = 1 AND name LIKE 'draft%' AND deleted_at IS NULL` overwrote a row whose
`deleted_at` was set. `starts_with` had the same effect, and the pattern after its prefix was ignored too.

**Cause.** `PatchPlanner` took equal counts of comparisons and conjuncts as proof that the partition evaluates the whole WHERE clause.
A prefix yields two comparisons, which only bound the matching rows, so it hid itself and one other conjunct.

**Fix.** `Restrictions.translateConjuncts` translates each conjunct to its own comparison, or fails. A patch needs that to succeed.

**Cost.** Such an update reads its row first, as it does with any other condition that is no comparison.

**Test.** `rewrite_preconditions.test`.
