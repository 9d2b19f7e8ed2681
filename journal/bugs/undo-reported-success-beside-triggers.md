# An undo reported success although triggers had not fired

**How it showed.** A trigger had decremented a counter for each deleted row. `kindb undo --apply` restored the rows, said that it had skipped nothing, and exited with 0. The counter stayed wrong.

**Options.** Firing the INSERT triggers would repair a counter, but would also send notifications again, change restored values, and repeat the rows that the undo restores itself. Only the operator knows which is right.

**Fix.** The report lists the triggers of each restored table with the outcome `skipped`. A new outcome was rejected: a client of 0.5.0 prints an unknown one as "Already restored", and scripts already test for `skipped`.

**Cost.** An `updated_at` trigger also makes the command exit with 1. The list has the triggers that exist at the undo, not those that existed at the delete.

**Test.** `UndoTest.undoFiresNoTriggerAndNamesThem` and `UndoCommandTest.triggerOfARestoredTableFailsTheCommand`.
