# Batched cascade steps trailed a series of schema changes

**Found by** a model tester: beside 80 unrelated schema changes a second, a cascade of 6,600 rows did not end within 60 s.

**Cause.** A batch that was refused for its catalog version went back to the level, which waits 20 ms before it sends again. The new version was retired by then.
[The same bug](cascade-trails-a-series-of-schema-changes.md) had been fixed for single requests before batches existed.

**Fix.** The refused requests are sent again at once, in one batch. Beside 244 changes a second that cascade took 0.7 s. In 0.5.0, beside 252, it had 5,350 rows left after 60 s.

**Test.** `CascadeBesideDdlTest.batchedStepsOvertakeUnrelatedSchemaChanges` failed before the fix.
