# FOR KEY SHARE skipped updated rows after deleted ones

**Found by** an independent model tester of waiting statements. [An earlier fix](queue-consumers-starved.md) had caused it.

**Symptom.** After four deleted rows, `FOR KEY SHARE` skipped rows that a plain update had changed. PostgreSQL returns their old versions.

**Cause.** The probe for outdated rows evaluated the newest version, although this lock keeps the one that was read.

**Fix.** In that mode, the probe drops only deleted rows.

**Cost.** Each changed row takes a lock request of its own.

**Test.** `RowLockRecheckTest.keyShareKeepsItsVersionAfterSeveralDeletedRows` failed before the fix.
