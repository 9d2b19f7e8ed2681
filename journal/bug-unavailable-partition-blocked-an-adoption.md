# After a truncated WAL, one unavailable partition blocked the others

**Found by** an independent model tester (recovery).

**Symptom.** Two nodes with one replica lost a WAL end with a `CREATE INDEX`, and only one store returned. No row was readable, even of other tables, until the other store returned.

**Cause.** A regression of [undoing lost schema changes](bug-adopted-catalog-lacked-its-backfill.md). `LostVersionCloser` waits for every partition. Meanwhile the nodes keep the lost catalog version, which every partition refuses, and DDL waits.

**Still open.** No fix has been attempted. A timeout alone would be unsafe: the absent partition may have the change, and may have deleted the source of a rewrite.

**Test.** `LostBackfillTest.unavailablePartitionDoesNotBlockTheOthers` is expected to fail.
