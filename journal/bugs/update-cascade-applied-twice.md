# ON UPDATE CASCADE moved a row twice when keys were shifted

**Found by** an independent model tester of cascades.

**Symptom.** Tasks reference workspaces directly and through projects. `UPDATE workspaces SET id = id + 1` left each task in the
next tenant's workspace.

**Cause.** Each wave found children by their current values. The short path had already given a task the new key of its project,
which was the old key of the next project, whose action ran one wave later.

**Fix.** `ReferenceTracker` keeps the versions that the written rows had before the statement. An action skips a row whose
reference named another parent then. That also covers a
reference that shares a column with its row's own key,
self-references, and ON DELETE actions in the same statement.

A first version let any assigned reference follow its old parent if it equalled that parent's new key. Another model tester showed
that PostgreSQL gives it to the key's earlier holder. The correction still counted every UNIQUE column as part of the row's own
key, as the next check found; `assigned_reference_in_key_shift.test` failed for `UNIQUE (parent_id, name)`.

**Cost.** A map entry for each row of a wave that has actions. An exchange of keys on a cycle of foreign keys now succeeds, like
other exchanges. It gave 23505 only because the second move never ended.

**Test.** `update_cascade_with_reused_keys.test`, which failed before the fix, and `exchange_of_keys_on_a_cycle.test`.
