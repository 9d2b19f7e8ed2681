# WHEN was tested when the trigger fired

Found by an independent model tester.

**How it showed.** A condition that read a setting selected other rows, above all for deferred triggers.

**Cause.** Every firing was queued, and the condition ran with the function, under its SET clause.

**Fix.** The condition is tested as the row is written. A queue entry now holds all triggers of a row, so 100 triggers take no more entries than one.

**Cost.** None.

**Test.** `routines/trigger_selection.test`.
