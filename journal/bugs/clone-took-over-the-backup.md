# A clone that started first took over the original's backup

**Found by** an independent model tester (recovery).

**Symptom.** All nodes were stopped and copied, and the copies started first. They appended their writes to the backup, and the original could only warn.

**Cause.** The [ownership check](../design/backup-ownership.md) refused a cluster only once the other one had written a later index.

**Fix.** A store remembers that it has started as a copy or at another address. A cluster without any original store writes nothing until `kindb backup start --force`.

**Cost.** A cluster whose nodes are all moved at once needs that command.

**Test.** `BackupOwnershipTest`.
