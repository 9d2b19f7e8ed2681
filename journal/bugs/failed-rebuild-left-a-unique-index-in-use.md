# A failed rebuild left a unique search index in use

**Found by** an independent model tester, as a lead from the code.

**Symptom.** Two texts had different `to_tsvector` values in 0.4.0, and have equal ones now. The rebuild of their unique index failed, once, and lost no row. Queries then kept reading the old entries and missed rows, and an INSERT added another duplicate.

**Cause.** A search index stays in use until its rebuild, and nothing followed a failure.

**Fix.** The failure marks a unique index as stale, like one of 0.2.0: no query reads it, and a dump marks it. Each new metadata leader tries the rebuild once more.

**Cost.** A write that needs a new entry gives 55000 until the index is dropped or rebuilt. Rebuilding it without uniqueness would have removed a constraint unnoticed.

**Test.** `DefinitionUpgradeTest.uniqueSearchIndexIsStaleAfterAFailedRebuild`.
