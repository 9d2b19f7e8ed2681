# The trigger of a nested cascade missed the outer statement's rows

Found by an independent model tester.

**How it showed.** It counted too few rows. Separately, a DELETE after an UPDATE in WITH got a false 27000 once a function had read the table.

**Cause.** The plan recorded no access for the triggers of its actions. The test for nested changes took the statement's own buffered rows for such.

**Fix.** Those triggers join the plan's effects, and the test exempts the statement's own rows.

**Cost.** None.

**Test.** `routines/early_checks.test`.
