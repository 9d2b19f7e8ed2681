# A CHECK with the user or a setting stopped the restore of a dump of 0.4.0

**Found by** an independent model tester of [the previous fix](released-dump-needed-an-edit.md), which caused it.

**Symptom.** An intact dump with `CHECK (name <> current_user)` failed after its last row. That check and the later dropped ones were missing.

**Cause.** The restore adds such a check after the rows, and a validation of stored rows has no session. So it gave 0A000, which the restore did not expect.

**Fix.** The check becomes `NOT VALID` and is listed, as it is in a new dump.

**Cost.** Release 0.4.0 restored it as validated if the session's values suited all rows. It applies to later writes either way.

**Test.** `ReleasedDumpTest.restoresACheckWithASessionValueAsNotValid`.
