# A dump through a node of 0.2.0 did not restore

**Found by** an independent model tester (operator's tools).

| Symptom of `kindb restore` | Cause | Fix |
|---|---|---|
| A CHECK, default or index failed, such as one with `\Q...\E` or unpadded base64 | The dump relies on the node to mark outdated definitions. A node of 0.2.0 accepts `kindb.dumping` as a custom setting, and marks none | The dump recognizes that node by its lack of `kindb.doomed_keys`, and puts all definitions under `kindb.outdated_expressions` |
| `value too long for type character(1)` | That node prints `bpchar[]` as `character[]`, which was [fixed only in the server](dump-does-not-restore.md) | The dump corrects the types of columns and constant defaults |
| `relation "p" does not exist`, also after the upgrade | 0.2.0 stored a CHECK's `regclass` constant without its schema, and the restore has another search path | Such a CHECK follows the rows, with a cast through `text` |

**Cost.** That last CHECK is restored as `NOT VALID`. PostgreSQL can refuse the rows of an outdated CHECK, since only an upgraded node knows which ones to dump as `NOT VALID`.

**Tests.** `DumpTest.restoresOutdatedDefinitionsThatTheNodeDoesNotMark` and `restoresCheckThatNamesARelationWithoutItsSchema` failed before the fix. Each case was also dumped from a real node of 0.2.0, before and after.

**Regression.** Another tester showed that a CHECK with `'pg_class'::regclass` became `NOT VALID` too. Such names are now exempt (`DumpTest.restoresCheckThatNamesASystemRelation`). Exempting the prefix `pg_` was wrong, as the next tester showed with a user's `pg_search_documents`.
