# An upsert starved behind updates of a foreign-key column

**Found by** an independent model tester of recorded histories.

**Symptom.** While other clients updated a row's `last_editor`, `ON CONFLICT (id) DO UPDATE` on that row got 40001 after 40 s.

**Cause.** The upsert ran again, from the end of the queue, whenever the row's key stamp had changed. That stamp covers every
foreign-key and UNIQUE column.

**Fix.** It runs again only if the row was replaced, or has lost or taken a key that the statement searched for.

**Cost.** None measured.

**Test.** The first case of `ReferenceUpdateContentionTest`, which failed before the fix.
