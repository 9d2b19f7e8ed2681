# A locking read returned an outdated row

**Found by** an independent model tester of cascades.

**Symptom.** After a block had deleted a user, `SELECT ... FOR NO KEY UPDATE` waited for a writer of the user's task and then
returned the version from before that write. An update based on it lost the write. REPEATABLE READ returned the old row instead of
40001.

**Cause.** The expansion of the delete had locked the task, after the statement's snapshot. A held lock answered later requests
with no value, which every caller read as "unchanged".

**Fix.** A held lock keeps the 16-byte header of its row, and a request names the version that its caller has read. If the header
is newer, the row is read under the lock. The code that kept and discarded whole values is gone. A first version
compared the header when it stored the lock, not at each request; `LockRoundCountTest` showed its needless reads.

**Cost.** 16 bytes and an array header for each held lock. A statement that locks one changed row twice reads it once more.

**Test.** `ActionRaceTest.lockOfAnExpansionYieldsTheNewestVersion` and `lockOfAnExpansionDoesNotHideAChangeFromRepeatableRead`,
which returned the old value before the fix.
