# A node that joined during an adoption exited as removed

**Found by** an independent model tester (recovery).

**Symptom.** All nodes lost a WAL end with schema changes. During the documented procedure, the emptied nodes joined, logged "this node was removed from the cluster" and exited. Their directories then refused to start.

**Cause.** A regression of [the wait for every partition](bug-adopted-catalog-lacked-its-backfill.md). The metadata leader admits nodes meanwhile, at the log's low revisions.
`ImageFetcher` on such a node takes the image of a peer that is ahead. That has a higher revision and lacks the new member, which counts as a removal.

**Still open.** No fix has been attempted.

**Test.** `LostBackfillTest.nodeThatJoinsBeforeTheAdoptionIsNotRemoved` is expected to fail.
