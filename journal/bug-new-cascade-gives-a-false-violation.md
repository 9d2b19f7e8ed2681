# A new CASCADE key gives a false violation (open)

- **Found by:** An independent model tester (core).
- **Symptom:** A block inserts a parent and a child, and deletes the parent. If the key is added before its `COMMIT`, that gives 23503.
- **Cause:** `SchemaAdoption.listEdgesBelowDeletes` omits deletes without a tombstone. This is inferred from the code, and no fix was attempted.
- **Test:** `BufferedDeleteBesideMigrationTest` is expected to fail.
