# A deferred duplicate was reported as 40001

**Symptom.** A block that violated a deferred `UNIQUE` constraint got 40001 at its commit, without any concurrent write. A client would have retried forever. No release had the bug.

**Cause.** If a block has used `ON CONFLICT`, its commit takes every duplicate for a key that was taken after a lock was lost, since the statements have checked all keys. That does not hold for a deferred key.
The differential test's case had REPEATABLE READ, which was irrelevant.

**Fix.** A duplicate of a deferrable key is always a violation. Such a key is never an arbiter, and the arbiters are checked first. `deferrable_unique.test` has the case.
