# A delete was acknowledged before an overlapping cascade, while a key's action changed

**Found by** the simulator, in one of 3,000 seeds.

**Symptom.** A COMMIT that deleted a row returned without a NOTICE, and a grandchild stayed readable for another 120 ms. Another client had just deleted the child,
and a migration was changing the child's key from CASCADE to NO ACTION.

**Cause.** A tombstone keeps its entries under its CASCADE parents, so that their cascades find it and wait. `RowDeleter` asked only the key's current action.
The child's delete ran under the new catalog version and removed the entry at once, but the parent's cascade, of the version before, still crossed that key.
The check for doomed rows already had the right rule.

**Fix.** That rule is now `Edge.mayCarryCascade`, and both use it.

**Cost.** During such a change, one entry stays until its row's cascade has ended.

**Test.** `ConstraintRolloutTest.deleteWaitsForAnOverlappingCascadeBelowAFormerCascadeKey`, whose delete returned early before the fix. With only this fix, the seed's COMMIT waits, and the seed passes.
