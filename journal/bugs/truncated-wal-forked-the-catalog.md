# A truncated metadata log forked the catalog

**Found by** an independent model tester (operator's tools).

**Symptom.** Two metadata voters lost a WAL end with DDL, and were returned as documented. A table that was created afterwards vanished with its rows at the next restart, or all DDL hung.

**Cause.** The nodes' images and the partitions' fences kept the lost revisions. The metadata group issued the same numbers again, and nodes ignored them or applied them to another base.

**Fix.** A heartbeat states its node's revision and catalog version. If either is ahead of a confirmed leader, the group adopts that node's image: the later catalog and the later topology, under a revision that replaces
every node's whole image. An image never goes back to an older catalog, and an admitted node gets the group's image instead of the leader's cached one.

**Cost.** A field and a command of format 4.

**Second fix.** DDL that ran while every node with the lost versions was down still reused them. But a store knows that it has started as a copy. It now reports that, and the next DDL starts a new generation of versions and ids
unless every member has reported its own. That costs this statement two to four requests to each partition, and the version then exceeds 2^32.

**Limits.** An image holds no job, so a schema change that began in the lost end is not resumed. A rollback that no store detects is not reported.

**Tests.** `LostMetadataTest`. Three cases failed before the first fix, and `catalogsAgreeAfterDdlWithoutTheNodeThatHasTheLostVersions` before the second.
