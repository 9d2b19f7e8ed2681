# Under clock skew, a read by keys saw a write without its predecessor

**Found by** a model, while it fixed [certain snapshots](snapshot-contains-later-writes.md).

**Symptom.** A READ COMMITTED join by key saw the second of two successive updates, and not the first.

**Cause.** A statement that reads by key or makes a short scan has no barrier. After it had read one partition, a write committed there above its timestamp.
A later write committed below it, on a partition with a slower clock that the statement had not reached.

**Fix.** Before its reads have an effect, the statement repeats those that preceded its first response from another partition (`ReadSet`, `ReadValidator`).
If one has changed, it restarts. From the second restart on, a barrier at the partitions that it has read chooses the timestamp, so hot rows cannot starve it.
A row that is older than the event loop's last read of its partition causes no validation (`ClosedTimestamps`).

A read that kept an observed clock below its timestamp had the same gap, also in one partition: after a restart, or after it had advanced past a pending commit. It is validated too, unless it is the statement's only key.

**Failed attempt.** Running the whole statement twice at one timestamp passed the test. But a locking join then returned another row than PostgreSQL
(`RowLockTest.statementWaitsForTheHolder`), since the second run followed the lock wait. A join by key fell from 13,837 and 15,771 to 7,618 and 9,428 a second, and statements that write were left out.

**Cost.** One more round for a short scan of all partitions, and for a statement whose later partitions return a range, an absent row or a recent one.
A statement over rows that change during each attempt runs three times or more, and delays the commits of its partitions for two rounds.
After eight failures, each at a partition that it had not read before, it takes a certain snapshot, which needs every partition.
In `PacketCountTest`, a list of three new children takes 4.5 round trips and 8 calls instead of 3 and 4. The simulated mix's p99 of an update is 33 ms, so that budget rose from 30 to 40 ms.
An independent model tester read four hot rows, in one run for each build on shared CPUs. The median rose from 0.04 to 0.12 s without link delay, from 0.09 to 0.97 s at 20 ms, and from about 0.25 s to between 1.9 and 3.6 s at 50 ms.

**Test.** `ClockSkewTest.readByKeysHasNoWriteWithoutItsPredecessor`, `statementMissesNoInsertThatPrecedesAWriteThatItSees`
and `slowReadOfRowsThatAlwaysChangeNeedsNoOtherPartition` fail without the fix. No test reproduced the bug in a merged scan.
