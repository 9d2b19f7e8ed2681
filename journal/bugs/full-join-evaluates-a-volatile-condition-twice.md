# A FULL JOIN evaluated a volatile condition twice

**Found by** an independent model tester of the planner.

**Symptom.** With `ON a.id = b.id AND random() < 0.5`, some right rows appeared twice and others not at all.

**Cause.** `FullJoin` ran a left join and then an anti join, and each evaluated the condition.

**First fix.** A volatile call in that condition gave 0A000. A second model tester showed its cost: a stored function is volatile by default, so a view of
0.4.0 with `ON f(a.id) = b.id` became unreadable. Since each change verifies the views that it could affect, that view also blocked every `ALTER TABLE` of
its tables and every rename of an enum.

**Fix.** The left join carries each right row's index in a spare column, and the unmarked rows follow it. The anti join and its hash table are gone.

**Test.** `full_join_volatile.test`.
