# Two foreign keys fired a row's trigger once

Found by an independent model tester's review of the known differences.

**How it showed.** Two SET NULL keys to one parent gave one audit row instead of two. UPDATE OF fired only if an action changed the value.

**Cause.** The buffer has one change for all actions of a wave, and the firings were derived from its values.

**Fix.** `WriteApplier` records each action's columns in an `ActionLog`. Deriving the keys from the changed values was rejected, since composite keys that share a column are ambiguous.

**Cost.** A list for each row that an action changes in a table with triggers.

**Test.** `routines/trigger_selection.test`.
