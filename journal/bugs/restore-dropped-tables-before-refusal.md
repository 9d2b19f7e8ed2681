# `kindb restore` dropped every table, and then refused a type

**Found by** an independent model tester (operator's tools).

**Symptom.** Restoring the output of `pg_dump --clean` with an `inet` column over existing tables left an empty database.

**Cause.** The advance check did not run DROP, so each CREATE failed as a duplicate before its columns were examined, and that error is ignored. A script without rows
was not checked at all.

**Fix.** The check runs DROP in its transaction too, and runs for every script.

**Cost.** A script of definitions alone now runs them twice.

**Tests.** `RestoreScriptTest.truncatedOrUnsupportedScriptChangesNothing` and `scriptWithoutRowsIsCheckedBeforeItDropsATable` failed before the fix.
