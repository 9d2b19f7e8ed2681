# A streaming query did not see its own set_config

**Found by** an independent model tester (clients and connectors).

**Symptom.** A counter that one autocommit SELECT increments with `set_config` for 20,000 rows ended at 2,560.

**Cause.** A regression of the fix that gives a cursor WITH HOLD a copy of the settings. Every autocommit statement took the copy when it began to stream, and `set_config` changed only the session.

**Fix.** `set_config` renews its statement's copy. The start times stay fixed.

**Cost.** A paused cursor that calls `set_config` also sees the settings that its session has changed since the DECLARE.

**Test.** `RefusedRowsTest.streamingQuerySeesItsOwnSettings`, which returned 2560.
