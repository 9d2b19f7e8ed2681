# `kindb restore` reported 100 rows and left the table empty

**Found by** an independent model tester (leads of the other testers).

**Symptom.** For `BEGIN; DROP TABLE tasks; CREATE TABLE tasks ...; COPY tasks ...; COMMIT;` the restore exited with 0, and the table had neither its
old rows nor the new ones. With a dropped primary key the restore waited for itself.

**Cause.** Rows always went through parallel autocommit connections. Those saw the old table, which the block then dropped. The restore had no
notion of a script's own transactions, so a SET that was rolled back also stayed in force on those connections.

**Fix.** The restore takes the transaction status from the server. Inside a block, COPY runs on the script's connection. Settings reach the
other connections after the block, together with its transaction control, so they end as they do in the script. Refusing BEGIN would have been
shorter, but `pg_restore --single-transaction` writes it.

**Cost.** A block's rows load on one connection, and must fit one transaction.

**Tests.** `RestoreScriptTest.copyIsPartOfTheTransaction` and `rollbackUndoesRowsAndSettings` failed before the fix.
