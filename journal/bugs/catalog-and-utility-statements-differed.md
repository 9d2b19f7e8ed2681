# Catalog columns, role keywords and pipelined utility statements differed from PostgreSQL

**Found by** independent model testers (clients).

| Symptom | Cause | Fix | Test in `SessionCompatibilityTest` |
|---|---|---|---|
| asyncpg got 0A000 for arrays and enums | Its type query joins on `pg_range.rngmultitypid` | The empty relation has that column | `rangeCatalogHasTheColumnsThatAsyncpgReads` |
| The columns of `SELECT current_role, user` were both named `current_user` | The parser replaced the keywords | Each is a function of its own name | `userKeywordsNameTheirColumns` |
| `attcollation` and `typcollation` were 0 for `text[]` | The array's category was tested | That of its element is | `stringArraysHaveTheDefaultCollation` |

asyncpg's `reset`, which its pool calls, still gets 0A000 for `UNLISTEN`.

## Open

No fix was attempted. Each has an expected failure in `SessionCompatibilityTest` or `RoleTest`.

| Symptom | A fix needs |
|---|---|
| `SET ROLE kindb` and `SET SESSION AUTHORIZATION kindb` succeed for a member of `kindb`, but change neither its name nor its privileges | A current role that follows transactions. A refusal would break scripts that run on 0.2.0 |
| `VACUUM` and `CREATE INDEX CONCURRENTLY` succeed in a block or pipeline, where PostgreSQL gives 25001 | A refusal, which would break migrations that run on 0.2.0 |
| A later error in a pipeline undoes the `CREATE INDEX CONCURRENTLY` at its start | The keyword in the syntax tree, and a commit before Sync |
| The catalog gives `name` the default collation instead of `C`. Both have the same order | A second row of `pg_collation` |
