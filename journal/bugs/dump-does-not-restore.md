# A dump succeeded, but did not restore

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** `kindb restore` failed on a `bpchar[]` column, on an identity whose sequence had been given another type, and on a 4.3 MB `text[]` of backslashes. A dropped schema `public` came back.
- **Cause:** `format_type` printed `character[]`, which means `character(1)[]`; the cast of a default had the same mistake. The dump omitted the sequence's type. A `COPY` line was limited to twice the row limit, but an array element's backslash takes four bytes.
- **Fix:** `ModifiedType.formatDeclaration` names the type for both callers. The dump adds `ALTER SEQUENCE ... AS` and `DROP SCHEMA public` where needed. A line may have 32 MiB. A first attempt put all options into `ALTER SEQUENCE`, which KinDB refuses.
- **Cost:** A `COPY` can buffer a line of twice the earlier length.
- **Test:** The `restores...` tests of `DumpTest`.

## The remaining cases

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `row is too big` | An added column's default counts when the row is loaded, but not when it is added | A dump sets `kindb.copy_oversized_rows`, under which `COPY` has only the transaction's limit. PostgreSQL takes it for a custom setting | `DumpTest.restoresRowThatAnAddedDefaultTakesPastTheRowLimit` |
| A line exceeded the limit of `COPY`, or its memory | An array's text has no fixed ratio to its stored size: renaming an enum label multiplies it | `COPY` converts a line in parts of 4 MiB, cut between fields or array elements | `DumpTest.restoresRowWhoseTextExceedsTheLineLimit`, `CutFinderTest` |
| `statement nests parentheses` | A stored expression may have 100 levels, and `CREATE TABLE` adds two | DDL may have two more levels | `DumpTest.restoresExpressionsAtTheNestingLimit` |
| `statement is nested too deeply` | `CREATE TABLE` also adds levels to the parse tree | DDL may have 20 more levels than a stored expression | `DumpTest.restoresCheckAtTheDepthLimitOfTheParseTree` |
| PostgreSQL: `operator does not exist` | KinDB compares arrays of different types, as after a change of the column's type | The definitions of checks and indexes show those casts | `BackupTest.postgresLoads...OfAnArrayWhoseTypeHasChanged` |
| PostgreSQL: `relation "p" does not exist` | A `regclass` constant was stored without its schema, and dumped before its relation | DDL stores the schema, and the dump sets such defaults last | `BackupTest.postgresLoadsRegclassDefault...` |

Rejected: refusing the `ADD COLUMN` needs a scan of the table and leaves existing rows, and any higher limit on a row or line only moves the boundary.

Cost: any role that can write can load rows above 8 MiB. A `regclass` default that 0.2.0 stored has no schema: see [its entry](regclass-default-missed-a-rename.md).
