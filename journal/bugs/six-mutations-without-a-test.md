# Six safeguards had no test that was shown to need them

**Found by** a model's review of the checks of 0.4.0: `scripts/test-mutations` had not caught six mutations, which guard against orphans, early
acknowledgements, reappearing rows and missed changes. They were assigned to random seeds, of which only 12 to 36 had run, or none.

Each mutant was compiled ahead of the product's classes, and run against the likely test classes. The same classes pass without it.

| Mutation | Caught by | What was missing |
|---|---|---|
| `tier-range-deletion` | `TieredSessionTest`, 10 of 20 cases | The assignment |
| `subtree-change` | `KeySubtreeTest.stepRemovesNoRowOfAProposedRangeRemoval` | The assignment |
| `second-wave`, `spilled-overlap` | `DetachedCascadeTest.deleteIsAcknowledgedOnlyWhenAllThreadsAreGone` | The assignment |
| `rollback-expansion` | `AbandonedExpansionTest`, two cases | The old case had let it survive on 0.4.0, since the expansion can end before the rollback arrives. The new one sends both in one message |
| `exempt-through-tombstones` | `ChangedAncestorKeyTest`, two of three cases | A test |

My first test of the last one passed on the mutant: it checked only `COMMIT`, which expands the cascade before it excuses a deferred violation, and so has a second
safeguard. `SET CONSTRAINTS ALL IMMEDIATE` and a later restricted `DELETE` have only this one.

These are scripted tests, so it is still not shown that the random seeds would find the six faults.
