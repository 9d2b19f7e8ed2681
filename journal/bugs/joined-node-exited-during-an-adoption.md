# A node that joined during an adoption exited as removed

**Found by** an independent model tester (recovery).

**Symptom.** All nodes lost a WAL end with schema changes. During the documented procedure, the emptied nodes joined, logged "this node was removed from the cluster" and exited. Their directories then refused to start.

**Cause.** A regression of [the wait for every partition](adopted-catalog-lacked-its-backfill.md). The metadata leader admits nodes meanwhile, at the log's low revisions.
`ImageFetcher` on such a node takes the image of a peer that is ahead. That has a higher revision and lacks the new member, which counts as a removal.

**Fix.** `ImageStore` ignores an image that precedes the node's own admission. A leader admits no node while its own image has admissions that the log has lost.

**Failed attempts.** Ignoring such images only in `ImageFetcher` left the watch, and all four nodes still exited. Admitting no node while the leader's image is ahead did not cover the images of other nodes.

**Cost.** None.

**Test.** `LostBackfillTest.nodeThatJoinsBeforeTheAdoptionIsNotRemoved` failed before the fix.
