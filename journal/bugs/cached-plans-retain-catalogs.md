# Each cached plan retained a whole catalog version

**Found by** an independent model tester (stress).

**Symptom.** With 1,500 tables, 245 pairs of `ALTER TABLE` and `INSERT` ended a 1 GB node.

**Cause.** A plan references its schema, and was replaced only when its text ran again.

**Fix.** The cache drops outdated plans when the node installs a version. Prepared statements and finished cursors hold no plan, and `ChainMonitor` holds its schema weakly.

**Failed attempt.** Dropping the plan of a finished cursor was not enough: the statement's completed promise still referenced its last attempt.

**Cost.** One pass over the cache of each loop for each catalog version.

**Tests.** `SessionMemoryTest.statementsAndFinishedCursorsRetainNoOutdatedCatalog` failed before the fix.
