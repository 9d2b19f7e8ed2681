# A small correlated subquery got 54000, depending on timing

**Found by** the test suite, after unrelated changes to the timing of scans.

**Symptom.** A DELETE whose subquery ranks 120 rows of 4 kB exceeded the limit of 8 MB for buffered rows.

**Cause.** Up to 64 rows run their subqueries at once, and share the statement's memory. How many of them hold their rows at one moment depends on the scans.

**Fix.** A row that gets 54000 beside others runs again alone, unless the statement has side effects. Measuring the first row before the others was rejected without a trial,
since it would add a round to every correlated subquery.

**Cost.** A row that really exceeds a limit runs twice before its statement fails.

**Test.** The last case of `SubqueryOrderTest` failed before the fix, and is unchanged.
