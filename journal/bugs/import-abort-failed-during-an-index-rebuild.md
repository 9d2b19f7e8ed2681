# An import's abort failed during an index rebuild

**Found by** an independent model tester.

**Symptom.** `kindb import abort` gave 40001 while the upgrade rebuilt a search index of the imported tables.

**Cause.** The transaction that drops the tables conflicts with a background change of one, and was not repeated.

**Fix.** The last transaction of `abort` and `finish` is repeated after 40001, once the running index builds have ended. The command prints what it waits for.

**Cost.** An abort can wait for the rebuild of an index that it then drops.

**Test.** `ImportTest.abortWaitsForAnIndexBuild`.
