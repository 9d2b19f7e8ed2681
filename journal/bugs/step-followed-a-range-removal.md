# A cascade step removed a row that a proposed range removal had removed already

**Found by** `AppliedChangeChecker`, in one simulator seed of about 20,000.

**Symptom.** A scan at a timestamp after a subtree's range removal returned a row of that range. The row was pending deletion anyway, so no committed data was affected.

**Cause.** Closed ranges refuse transactions and `SET NULL`, but did not stop the deleting steps of a second cascade. Between the removal's proposal and its application,
such a step still read the row from storage, and recorded it as a before-image with a later timestamp.

**Wrong guess.** That reads without a snapshot do not wait for a proposed removal. They do. The checker was weakened on that guess for a while, and is as strict as before again.

**Fix.** A step waits for a proposed removal of its row, and a local step leaves such a row to a remote one.

**Test.** `KeySubtreeTest.stepRemovesNoRowOfAProposedRangeRemoval` failed in 5 of its 6 cases before the fix. Without random delays of calls and cold reads,
none of 24 timings failed: steps and the removal then follow the same acknowledgement.
