# The plans of functions retained old catalogs

Found by an independent model tester.

**How it showed.** Schema changes between calls of different functions filled the heap, until the node refused logins.

**Cause.** Each statement of a function kept its last plan, with that plan's catalog.

**Fix.** One `PlanCache` for each loop holds them, within 8 MiB and two catalogs, and is emptied by each new version.

**Cost.** Functions are planned again after any DDL, as other statements are.

**Test.** `RoutineMemoryTest.plansOfFunctionsRetainNoStaleCatalog`.
