# A truncated metadata log forked the catalog

**Found by** an independent model tester (operator's tools).

**Symptom.** Two metadata voters lost a WAL end with DDL, and were returned as documented. A table that was created afterwards vanished with its rows at the next restart, or all DDL hung.

**Cause.** The nodes' images and the partitions' fences kept the lost revisions. The metadata group issued the same numbers again, and nodes ignored them or applied them to another base.

**Fix.** A heartbeat states its node's revision and catalog version. If either is ahead of a confirmed leader, the group adopts that node's image: the later catalog and the later topology, under a revision that replaces
every node's whole image. An image never goes back to an older catalog, and an admitted node gets the group's image instead of the leader's cached one.

**Cost.** A field and a command of format 4.

**Still open.** DDL that runs while every node with the lost versions is down still reuses them. The running nodes cannot tell that from an ordinary outage, so the only remedy is that all DDL waits for all members.
An image holds no job, so a schema change that was unfinished at the end of the lost log is not resumed. The procedure now says to start every node before any DDL.

**Tests.** `LostMetadataTest`. Three cases failed before the fix, and `catalogsAgreeAfterDdlWithoutTheNodeThatHasTheLostVersions` is expected to fail.
