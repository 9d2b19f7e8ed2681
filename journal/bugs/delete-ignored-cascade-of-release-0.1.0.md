# A delete did not wait for a cascade of release 0.1.0

**Found by** an independent model tester of operations. Release 0.1.0 was stopped during the cascade of a project. After the upgrade, the delete of the project's workspace
was acknowledged without a NOTICE while 39,977 descendants were readable.

**Cause.** A delete finds other cascades through the entries that their tombstones keep under their parents. Release 0.1.0 removed those entries with the row, and the row's
parents are recorded nowhere else.

**Fix.** A topology that was read from format version 1 says that such cascades may be running. Meanwhile every delete
in a table with cascade steps waits. The metadata leader clears that mark when no partition lists a root of that format, and [only then](upgrade-from-0.1.0-never-activated.md) activates version 4.

**Cost.** After an upgrade from 0.1.0, cascading deletes also wait for unrelated old cascades, and for every partition to answer once.
A cluster that passed through 0.2.0 during such a cascade has lost the mark.

**Test.** `CascadeRaceTest.deleteWithoutEntriesWaitsForTheCascadesOfFormatVersion1`; `ReleasedDataTest` deletes after the upgrade, so the mark has to end.
