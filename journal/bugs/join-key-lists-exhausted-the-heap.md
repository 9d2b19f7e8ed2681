# A join with IN (subquery) on its key exhausted the heap

**Found by** an independent model tester (clients and connectors).

**Symptom.** `projects JOIN members ON project_id = id WHERE user_id IN (SELECT id FROM users)` ended a 1 GB node with 100 projects and 400,000 users.
So did `= ANY ($1)` with 300,000 elements on 512 MB, in a correlated subquery or in 30 conditions.

**Cause.** Each of 64 concurrent outer rows built all its keys, or its own hash set of the candidates. Neither was reserved.

**Fix.** The statement has one set of candidates for each condition, reserved in `scans`. A key is created when it is looked up.
An array that is computed for one outer row is reserved while its keys are read, and a join opens no further rows ahead once those hold 1 MiB. It has at most about 256 open ranges.

**Cost.** More than about 700,000 distinct candidates are refused on a 512 MB node. At first that included a plain list of ids for a key, so such a list now needs no set. The reported query still makes 40 million lookups, but can be cancelled.
A scan of each project's members would be faster here and far slower for large projects, and the planner has no statistics to choose.

**Test.** In `OperatorMemoryTest`, `outerRowsShareOneListOfCandidates` and the first two cases of `reservesTheValuesOfAWaitingStatement` failed before the fix.
