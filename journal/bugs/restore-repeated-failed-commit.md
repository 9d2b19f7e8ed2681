# `kindb restore` exited with 0 after its COMMIT had failed

**Found by** an independent model tester (leads of the other testers).

**Symptom.** A node was killed during a script's block. The restore reported no error, and none of the 200 rows was stored. A script that
ended before its COMMIT did the same.

**Cause.** Every statement was repeated after 40001. A failed COMMIT ends its block, so the second COMMIT succeeded with no transaction.

**Fix.** Only a statement outside a block is repeated. A script whose last block is open is refused before any change, and the server's
status is checked again at the end.

**Cost.** A 40001 inside a block ends the restore.

**Tests.** `RestoreScriptTest.failedCommitFailsTheRestore` and `truncatedOrUnsupportedScriptChangesNothing` failed before the fix.
