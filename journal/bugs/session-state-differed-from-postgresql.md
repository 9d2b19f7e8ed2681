# Prepared statements, settings and row limits differed from PostgreSQL

**Found by** independent model testers (clients).

| Symptom | Cause | Fix | Test, which failed before |
|---|---|---|---|
| A named statement described `numeric(8, 2)` after a change to `numeric(10, 4)` | Its check compared only names and types | It compares modifiers too, and gives 0A000 as PostgreSQL does, also after a `varchar` is widened | `DescribeTest.failsIfATypeModifierHasChanged` |
| An autocommit query left read-only mode through `set_config` | Only the queries of a block fixed the modes | Every query does | `SessionCompatibilityTest.autocommitQueryCannotLeaveReadOnlyMode` |
| `SET LOCAL idle_in_transaction_session_timeout` still applied in a failed block | Settings were reverted only by `ROLLBACK` | The error reverts them | `FailedStatementTest.failedBlockRevertsItsSettingsAtOnce` |

The first fix also failed `amount::numeric`, which was described with its operand's modifier. Another tester found that, and such a result column now has none (`DescribeTest.castWithoutAModifierSurvivesAWiderColumn`).

## Open

Each has an expected failure in `SessionCompatibilityTest`. None loses a write, and no fix was attempted.

| Symptom | A fix needs |
|---|---|
| An Execute with a row limit reports the error of a later row | Operators that deliver the part of a batch before an error |
| A `FETCH` that is abandoned at an Execute's row limit moves its cursor by fewer rows | A buffer for all rows of the `FETCH` |
| A prepared `timestamptz` literal without a zone follows a later `SET TimeZone` | Plans for each zone, although sessions share them |
| An update of a child's primary key takes a key-share lock on its parent | Another way to order the row's new reverse-index entry with a delete of that parent |
| `pg_index.indkey::int2[]` starts at index 1 instead of 0 | Arrays with lower bounds |
