# Admission did not count narrow and deep cascades

**Found by** an independent model reviewer of the journal, by reading. No run has shown a missed deadline from it.

**Cause.** A cascade counted as large only with a level of 1,024 steps, so one of 1,000 threads of any length stopped counting after 2 s.

**Fix.** It is also large once its depth times its width reaches 32,768.

**Still open.** Deletes with few children that arrive together, after a small one in their table, are all admitted: none has shown its size yet. Counting them all would delay
ordinary small deletes. The limit is also for each loop, and does not see the cascades whose roots are elsewhere. Memory [no longer depends on it](bug-concurrent-deletes-exhausted-every-heap.md).

**Cost.** Two such cascades delay further large deletes on their loop.

**Test.** `CascadeAdmissionTest.narrowAndDeepCascadesKeepCounting`. `CascadeDeadlineTest.burstOfDeletesWithManyGrandchildrenIsDelayed` is expected to fail.
