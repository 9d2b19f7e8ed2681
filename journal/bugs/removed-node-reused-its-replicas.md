# A removed node opened its old replicas under a new id

**Found by** an independent model tester (operator's tools), as a lead from the code.

**Symptom.** A node that was decommissioned while it was down started with a corrupt `control/image`. It logged no damage, joined under a new id, and kept the replicas, terms and votes of its former one. No lost write was shown.

**Cause.** Only the image links a store to its node id, so the store looked like a new one to the cluster.

**Fix.** After a start without an image, a store whose file `node-id` names another id is discarded. A corrupt image is logged. Neither costs anything in other starts.

**Test.** `LostImageTest` failed before the fix.
