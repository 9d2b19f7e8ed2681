# A delete was not listed once the tables of its roots were gone

Found by an independent model tester.

**How it showed.** A block deleted a project, which cleared a reference of an invoice, and then rewrote `projects`. `kindb.deletes` had no row, so no undo could report that reference.
A later migration that dropped or rewrote the root's table hid the delete in the same way, with all its rows in other tables.

**Cause.** The view had a row only for a root in an existing table. A commit recorded a delete only if one of its deleted rows was in such a table.

**Fix.** A delete without such a root gets one row without a table and key, in the database that still has a table of its rows or references. A summary lists the references' tables for that. A commit also records a delete if only a cleared reference remains.

**Cost.** One more set of table ids in each summary. A reference that 0.4.0 has cleared does not list its delete.

**Test.** `UndoOfBlockTest.deleteIsListedIfOnlyItsReferencesAreInRemainingTables` and `deleteIsListedAfterALaterMigrationHasReplacedItsTable`.
