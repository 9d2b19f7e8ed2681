# A timestamp trigger ignored its SET clause and its turn

Found by an independent model tester.

**How it showed.** SET NULL stored a time that was hours off, and an earlier trigger saw the new value.

**Cause.** The shortcut ignored the function's settings, and also ran when the statement then fired all triggers.

**Fix.** A function with `SET TimeZone` is no timestamp trigger for a `timestamp` column. The test reads the catalog, so it covers stored triggers. The shortcut is off for tables whose triggers the statement fires.

**Cost.** Such a cascade runs inside its transaction.

**Test.** `routines/trigger_selection.test`.
