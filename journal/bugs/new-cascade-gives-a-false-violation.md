# A new foreign-key action gave a false violation

- **Found by:** An independent model tester (core).
- **Symptom:** A block inserted a parent and a child, and deleted the parent. If a key with `ON DELETE CASCADE` or `SET NULL` was added before its `COMMIT`, that gave 23503. So did a key update of the inserted parent and a new `ON UPDATE` action.
- **Cause:** `SchemaAdoption` looked for new actions only below tombstones, and for key changes only of committed rows.
- **Fix:** Every buffered delete or key change that a new action would have followed gives 40001.
- **Rejected:** Treating expanded deletes as tombstones. That would also fail the block for a new key without an action, which the commit checks anyway.
- **Cost:** Such a block gets 40001 even if no row references its parent, as a block with a tombstone already did.
- **Test:** `BufferedDeleteBesideMigrationTest`.
