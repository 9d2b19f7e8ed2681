# A second referential action overwrote the first one's trigger

Found by an independent model tester.

**How it showed.** A row whose two references were nulled at different depths kept only the second BEFORE trigger's change. A change was also lost when a later action moved the row's key.

**Cause.** Each firing got its row from the buffer, and the assignments were applied afterwards, by the old key.

**Fix.** `ActionFirings` passes each result to the row's next firing, and writes the last one at the final key. A trigger that changes the CASCADE reference of a row that is then deleted gives 0A000.

**Cost.** None.

**Test.** `routines/trigger_selection.test` and `TriggerTest.triggerCannotRescueARowFromALaterAction`.
