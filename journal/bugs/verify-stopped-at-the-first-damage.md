# `kindb backup verify` stopped at the first damaged object

**Found by** an independent model tester (recovery).

**Symptom.** After one object of an old base was damaged, the command could not verify a newer base until the old one had expired.

**Cause.** The first exception ended the command.

**Fix.** It names every missing or corrupt object, prints the range of each base that is intact with its log, and exits with 1. Any other error, such as an unreachable destination, still ends it at once.

**Cost.** None.

**Test.** `ContinuousBackupTest.verifyNamesEveryDamagedObjectAndTheIntactBases`.
