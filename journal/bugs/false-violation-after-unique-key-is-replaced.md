# COMMIT gave a false 23503 after the row of a UNIQUE key was replaced

**Found by** an independent model tester of cascades.

**Symptom.** A block deleted a label, inserted its name again and deleted an unrelated project. The deferred references to that
name refused the commit.

**Cause.** The project's cascade might have excused those references, so the label's delete went to the probe, which does not look
for a successor.

**Fix.** A deleted row with a successor goes to `RemovedKeyCheck`, which handles both successors and excuses.

**Cost.** None measured.

**Test.** The last case of `deferred_reference_to_reused_key.test`, which gave 23503 before the fix.
