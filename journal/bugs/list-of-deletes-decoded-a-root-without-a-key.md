# `kindb.deletes` decoded a root without a key

Found by simulator seed 138, before any release had the bug.

**How it showed.** A query of `kindb.deletes` failed with an internal error while a block that had deleted a row and dropped its table was committing.

**Cause.** Such a delete has [a root without a key](delete-without-a-remaining-root-was-not-listed.md), since its table is gone. But the rows commit before the schema is published, and the view's catalog still had the table.

**Fix.** The view treats a root without a key as one whose table is gone.

**Cost.** None.

**Test.** `UndoOfBlockTest.deleteIsListedBeforeTheDropOfItsTableIsPublished`.
