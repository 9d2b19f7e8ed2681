# Each restart renewed the overdraft of a full disk

**Found by** an independent model tester, who killed a node twice during its catch-up.

**Symptom.** A catch-up may add an eighth of the base reserve to a full disk, so that deletes still arrive. Each restart granted that again, until only the space for a flush was left.

**Cause.** `DiskReservations` counted the overdraft in memory.

**Fix.** The overdraft is the size of the store above a baseline, which `replication/overdraft` holds while the disk is full. A restarted process counts all growth against it, since its log may hold entries that its predecessor admitted. A snapshot that does not grow the store needs no overdraft, so deletes arrive even when it is used up.

| Option | Verdict |
|---|---|
| Save the overdraft itself | Rejected: a kill between an admission and the next measurement loses it |
| No overdraft after a restart | Rejected: a restart is how a node misses deletes |
| A limit on the free space | Rejected before: [another program](../design/disk-reservations.md#thresholds) can take a disk below any limit |

**Cost.** One new file, written at most twice a second and only on a full disk. Its loss or damage grants one more overdraft.

**Test.** `DiskReservationTest.restartsDoNotRenewTheOverdraft`.
