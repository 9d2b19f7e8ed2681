# REPEATABLE READ forgot a conflict after 5 s

**Found by** an independent model tester who reviewed the journal and the documented differences.

**Symptom.** `FOR KEY SHARE`, or a new reference, on a row whose key had been changed and restored gave 40001 at once, and
succeeded 11 s later. So did a row that was updated under `FOR UPDATE`.

**Cause.** Leaders remember such writes for 5 s, and a forgotten write counted as none.

**Fix.** An updated row conflicts unless the leader can rule such a write out. The [replicated
timestamps](waiting-delete-removes-newer-rows.md) let it do so across leader changes, for a table that has had none since the
snapshot.

**Cost.** A 40001 that PostgreSQL does not give: for an updated parent, if the leader has forgotten such a write of another row in
its bucket of tables.

**Test.** `RecentWritesTest.keyShareLockNoticesAnExclusiveWrite`, which failed before the fix, and
`keyShareLockIgnoresAPlainUpdate`.
