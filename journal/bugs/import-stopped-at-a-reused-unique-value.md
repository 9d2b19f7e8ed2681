# An import stopped at a reused UNIQUE value

## Symptom

A model found it while it upgraded a cluster during an import, and first blamed the restarts. It needs no fault: the source deletes a row and gives its UNIQUE value to another, 30 times a second.
Within half a minute the import stopped with a false 23505, and `finish` refused.

## Cause

A batch is acknowledged once all its partitions have prepared it. If the next batch took the value before the entry's partition had applied the removal, its prepare was refused with `ENTRIES_EXIST`. `EditApplier` reported every such refusal as a duplicate.
A statement reads the entry's row first, so only imports had this. `BulkLoader` has the same shortcut, but removes no entry.

## Fix

After that refusal the batch reads the rows of the entries, as a statement does. It fails only if an unedited row has the value, and is otherwise repeated. A batch that is not refused pays nothing.

My first fix read only the entries, on the assumption that a scan waits for every prepared write. It does not wait for removals, since an entry without its row means nothing.

## Test

`EditApplierTest.reusesAValueWhoseRemovalIsCommittedButNotApplied`. The load above now finishes with equal rows.
