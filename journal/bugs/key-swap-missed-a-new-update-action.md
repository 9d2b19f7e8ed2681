# An open key swap committed without a new ON UPDATE action

**Found by** the simulator.

**Symptom.** A transaction swapped two UNIQUE keys. Another session then added a foreign key to them with ON UPDATE CASCADE, and the transaction committed under that catalog version.
A child that the transaction had also updated kept its value, and so had the other parent.

**Cause.** When a transaction adopts a catalog version, `SchemaAdoption` compared the actions below its deletes, but not those below its key changes.
The commit still refused a swap whose children the transaction had not written, so the first two versions of the test passed without the fix.

**Fix.** A transaction gets 40001 if a key that it has changed gains an ON UPDATE action.

**Cost.** That also fails a key change whose row has no child. PostgreSQL makes the DDL wait instead.

**Regression.** An independent model tester found that an update of the primary key also failed if the new key references an unchanged UNIQUE column, because a moved row is two buffered changes.
It is now compared with the committed row at its original key. `updateOfAnUnreferencedPrimaryKeyCommits` failed before.

**Test.** The two swaps of `KeyChangeBesideMigrationTest` committed before the fix. With only this fix, the seed's COMMIT gets 40001, and the seed passes.
