# A transaction of a stream had both names of a renamed table

**Symptom.** An independent model tester renamed a parent table while three clients deleted small trees of rows. The PostgreSQL subscriber stopped at the new name, and after its own rename at the old one, in the same transaction. 0.4.0 did not have this bug.

**Cause.** A rename [releases the delayed rows](delayed-delete-outlasted-a-schema-change.md) of its table with their old names, and the next logged transaction carries them. The rename first waits for tombstones, but a cascade that begins after that wait leaves one behind. If that cascade's children were already sent, nothing was joined, so `JoinedTables` never saw the transaction.

**Fix.** A delayed delete takes the names with which its carrying transaction writes the same table. It also takes its new names if that transaction writes another table under a new name, since one migration can rename both. My first fix missed that.
Otherwise it keeps its old names: after an exchange of two names, the new one would delete a live row of a subscriber that has yet to make that exchange.

**Open.** A joined transaction can still have the old name of one table and the new name of another. The subscriber then has to rename them one at a time.

**Cost.** Two more passes over a transaction that carries delayed deletes.

**Test.** `JoinedTransactionTest.deleteThatARenameReleasesHasTheNamesOfItsTransaction` and `releasedDeleteHasItsNewNameOnlyBesideAnotherNewName`. `tablesThatOneBlockRenamesHaveTheirNewNamesInAJoinedTransaction` is expected to fail.
