# A FULL JOIN evaluated a volatile condition twice

**Found by** an independent model tester of the planner.

**Symptom.** With `ON a.id = b.id AND random() < 0.5`, some right rows appeared twice and others not at all.

**Cause.** `FullJoin` runs a left join and then an anti join, and each evaluates the condition.

**Fix.** A volatile call or a row lock in that condition gives 0A000. Marking the matched rows would need a row identity in the hash join, for a form
that applications hardly use.

**Test.** `rare_forms_refused.test`.
