# Pipelined INSERT ... RETURNING with a row limit leaked its reservation

**Found by** an independent model tester (clients).

**Symptom.** After 2,000 such rows of 140 kB, three quarters of the budget stayed reserved on an idle node, and sorts got 40001.

**Cause.** A result released its reservation on the cancellation of its group, but closing a portal cancels only the portal.

**Fix.** Results have no reservations of their own. The session measures its open results after each operation.

**Cost.** One pass over the open portals and cursors for each operation.

**Tests.** `SessionMemoryTest.releasesTheResultsOfGroupedInsertsWithARowLimit` failed before the fix.
