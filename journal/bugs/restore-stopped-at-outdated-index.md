# A restore stopped at an index that the upgrade could not rebuild

- **Found by:** A model, while it fixed [stored expressions](upgrade-changed-stored-expressions.md).
- **Symptom:** The dump exited with 0, and its restore failed at a unique index whose keys differ only under the rules of 0.2.0. The foreign keys after it were not created. A restored CHECK with `\Q` failed every write.
- **Cause:** The catalog records each definition's expression rules, but a dump held only its text.
- **Fix:** A dump creates each outdated index, CHECK and default under `kindb.outdated_expressions`, which selects the older rules. The target then tries the same rebuild as the source.
- **Rejected:** Omitting the index loses a unique key silently. Failing the dump leaves the operator without a backup.
- **Cost:** One setting. A restore no longer converts outdated checks and defaults to the current rules.
- **Test:** `ReleasedDataTest.dumpWithAnIndexThatCannotBeRebuiltRestores`, an expected failure until this fix. It now drops nothing before the dump, and so replaces the test of outdated checks alone.
