# During an upgrade, an old node missed rows in an expression index

**Found by** an independent model tester (fixes of upgrades).

**Symptom.** With an index on `substring(s from '^.*?(\d+)')`, a row that an upgraded node inserted was not found through an old node, nor after a return to 0.2.0. No release had this bug.

**Cause.** Upgraded nodes computed the entries of a non-unique outdated index by the new rules, while old nodes still read it by the old ones.

**Fix.** Every outdated index refuses such writes with 55000 until it is rebuilt, as unique ones already did. Keeping the old matcher for old indexes was rejected, since it can block an event loop.

**Cost.** Such a table takes no inserts through upgraded nodes until the rebuild, unless the index is dropped first.

**Test.** `OutdatedIndexTest.indexThatOlderNodesReadGetsNoEntryOfTheNewRules` failed before the fix.
