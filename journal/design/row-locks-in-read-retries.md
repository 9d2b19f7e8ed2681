# `ReadRetries` and `ROW_LOCKED`

A model tester noted that `ReadRetries` would repeat `ROW_LOCKED` without a pause or a limit. I read its four callers, found none that can get that reason, and changed nothing. I ran no test for it.

| Caller | Why it gets no `ROW_LOCKED` |
|---|---|
| `confirmOrphans`, `checkWrittenRows`, `CopySources.verifyTables` | They take no row lock |
| `expandDeletes` | A locking expansion waits for its locks, and any other takes none. Its only other lock is for an `ON UPDATE RESTRICT` key that changes to an equal value, and a delete sets keys only to NULL |

`ON DELETE SET DEFAULT` would open that last path. `statement_timeout` would still end the loop, which checks for cancellation, but `lock_timeout` would not.
