# A dump kept doomed rows under a NOT VALID key

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** An absent parent was inserted with 200,000 children and deleted between the dump's two snapshots. The dump held 199,233 of them.
- **Cause:** A key that had orphans at the first snapshot counted as dangling at the second.
- **Failed attempt:** Three later snapshots had to show orphans for the same key. A parent that was created and deleted before each of them still looked dangling, and deletes of dangling rows [restarted the dump](deleted-orphans-fail-dump.md).
- **Fix:** The dump reads the tombstones of its own snapshot, through `kindb.doomed_keys`. From the snapshot's first round until its pin, each leader records the before-images of tombstones, and the pin undoes the changes after its timestamp. The surveys and their restarts are gone. My first version missed the tombstones that a step writes straight to storage, which `DoomedKeysTest.listsEveryOrphanOfASpilledCascade` showed.
- **Cost:** The pin copies the tombstones in the heap. Cluster version 3 has no such pins, so during an upgrade the new `kindb dump` fails if a `NOT VALID` key has rows without a parent. Such a table is scanned twice instead of five times.
- **Test:** `DumpTest.omitsDoomedRows...` and `DoomedKeysTest`. The tests that acted at the fifth snapshot now act at the only one.
