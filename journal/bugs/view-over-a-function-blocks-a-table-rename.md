# A view over a function of a table's rows blocked the table's rename

**Found by** an independent model tester of the fix that made such a view follow its table's columns. 0.4.0 allowed the rename.

**Symptom.** `ALTER TABLE shifts RENAME TO rounds` gave 0A000 while a view read a function that returns `SETOF shifts`.

**Cause.** `DdlExecutor` verified the views before the function had the table's new name.

**Fix.** Functions are adapted first, and then views.

**Test.** `object_references.test`.
