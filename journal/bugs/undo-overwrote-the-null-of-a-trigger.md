# An undo overwrote the NULL that a trigger had assigned

Found by an independent model tester.

**How it showed.** A delete cleared a reference. A later UPDATE of another column fired a BEFORE trigger with `NEW.project_id := NULL`. The undo then restored the reference, without a report.

**Cause.** A cleared reference [gets a new stamp](undo-overwrote-a-later-null.md) from any assignment, but only the statement's SET list counted as one. Of a trigger, only the resulting values were known.

**Fix.** `OLD` and `NEW`, and their copies, record their assigned fields. Those of the returned row join the SET list, in an UPDATE, an upsert and a referential action. A row that the trigger constructs assigns every column.
Counting every column of a row with a BEFORE trigger was rejected: an `updated_at` trigger would make each later UPDATE prevent the undo.

**Cost.** A trigger that returns a constructed row makes the undo skip and report the reference, as an ORM that saves all columns does.

**Test.** `UndoOfBlockTest.laterNullOfATriggerIsNotOverwritten` and `onlyAnAssignmentOfATriggerPreventsTheUndoOfAReference`.
