# Random writes, with and without shortcuts

**Problem.** `RandomQueryTest` and 154,651 fuzzed writes had missed an UPDATE by key that ignored a condition. They rarely put a LIKE beside the key,
had no stable CHECK, and never gave a subquery's item the outer table's names.

**Design.** `WriteScript` draws a table with random checks, indexes, a domain, a generated column and a trigger, and 250 writes. Each is followed by
a query of all rows. `RandomWriteTest` compares PostgreSQL with KinDB, once with all rewrites and once with none, which includes the writes by key.

| Code | Scripts | Result |
|---|--:|---|
| 0.4.0 | 150 | All failed. Of the first 70, each first difference that we read was a misresolved name |
| The fixed code with the `PatchPlanner` of 0.4.0 | 12 | 4 failed: two at a LIKE beside another condition, two at a CHECK |
| The fixed code, seeds 1,000 to 1,799 | 800, or 200,000 writes | No difference |

A script ends at its first difference, so a frequent bug hides a rare one. That is why the second row was needed.
