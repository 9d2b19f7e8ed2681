# Idle held cursors made the sorts of other sessions fail (partly open)

**Found by** a model, in a review of [growing collections](../design/growing-collections.md).

**Symptom.** After one session had left two `WITH HOLD` cursors of 7 MB open, another session's sort of 3 MB got 40001 for as long as they stayed open.

**Cause.** Held rows counted in the class `sorts`, whose other holders end with their statement.

**Fix.** They have their own class, `held_results`. A timeout would disconnect clients that 0.2.0 keeps.

**Cost.** Sorts and held rows together can take half of the budget instead of a quarter. The limit of three quarters for all classes still holds.

**Still open.** Idle cursors can fill that class, and further held cursors then get 40001. The rows would have to spill to disk, which was not attempted.

**Test.** `SessionMemoryTest.idleHeldCursorsLeaveMemoryForOtherSessions`. `idleHeldCursorsLeaveMemoryForOtherHeldCursors` is expected to fail.
