# Admission did not count narrow and deep cascades

**Found by** an independent model reviewer of the journal, by reading. No run has shown a missed deadline from it.

**Cause.** A cascade counted as large only with a level of 1,024 steps, so one of 1,000 threads of any length stopped counting after 2 s.

**Fix.** It is also large once its depth times its width reaches 32,768.

Deletes that arrive together needed [a further fix](concurrent-large-deletes-were-all-admitted.md).

**Cost.** Two such cascades delay further large deletes on their loop.

**Test.** `CascadeAdmissionTest.narrowAndDeepCascadesKeepCounting`.
