# A replacement node got no replica while nodes were too few

**Found by** an independent model tester (operator's tools).

**Symptom.** With fewer active nodes than the replica count, an emptied node joined and stayed at 0 replicas.

**Cause.** The plan keeps dead nodes when the active ones are too few, and no move started unless all of its voters were live.

**Fix.** A move may keep a silent voter if it removes no live one. The plan does not keep a dead node whose address a newer one has taken.

**Cost.** None.

**Tests.** The two `emptyNodeGetsItsReplicas` cases of `RepairTest`.
