# A deleted key was judged by the ON UPDATE action

**Found by** an independent model tester of cascades.

**Symptom.** A block deleted the label 'bug' and renamed another to 'bug'. With a deferred reference, every COMMIT gave 40001
under ON UPDATE CASCADE, and 23503 under RESTRICT.

**Cause.** The check took the key's last change for the way in which the stored row had lost it. The same mistake refused a UNIQUE
key whose row was moved and then deleted, or renamed and then deleted.

**Fix.** `RemovedKeyCheck` follows the stored row through its changes and new primary keys. For each edge, ON DELETE applies only
if the row still had the referenced key at its delete.

**Cost.** A map entry for each primary-key update.

**Test.** The first four cases of `deferred_reference_to_reused_key.test`, which all failed before the fix.
