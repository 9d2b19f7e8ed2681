# GROUP BY with a growing maximum did not spill

**Found by** an independent model tester of the planner.

**Symptom.** A pivot query with `max(CASE ...)` over 30,000 groups gave 54000 on a 512 MB node.

**Cause.** Only the rows of new groups went to disk. The groups in the hash table kept growing in the last eighth of the memory.

**Fix.** If a state can grow, all further rows go to disk. The groups without such rows are emitted and released first. Each other group then
continues with its sorted rows, in their original order, and is released.

**Test.** Two cases of `SpillTest.resultEqualsThatOfPostgres`.
