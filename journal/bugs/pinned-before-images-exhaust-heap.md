# Open snapshots retained old row versions without a bound

**Found by** an independent model tester (replication).

**Symptom.** About 110 idle REPEATABLE READ blocks beside updates of 100 kB rows ended a 512 MB node.

**Cause.** Each pin kept the before-images of its first second after the history had evicted them, and only the number of pins was limited.

**Fix.** `PinRegistry` reserves them in the class `snapshots`, and refuses a pin that does not fit. Earlier pins stay, so idle blocks cannot end a running dump.

**Cost.** A snapshot whose pin is refused gets 40001 once the history has expired.

**Tests.** `PinnedSnapshotMemoryTest` failed before the fix.
