# A LATERAL join over key lists of wide rows is refused

Not fixed, and now a stated limit in `docs/sql.md`. Found by an independent model tester (memory).

## How it shows

On an idle 512 MB node, a `LATERAL` subquery that reads 20 rows of 100 kB by `id = ANY (...)` for each of 30 outer rows gets 54000. The same query as a plain join or a scalar subquery succeeds.

## Cause

`LateralInput` starts the subqueries of a window of outer rows concurrently, before the size of any row is known. Together they exceed the share of `scans`.

## Why it is not fixed

A [plain join](joins-over-wide-key-lists-were-refused.md) repeats such reads one at a time. That was not built here: it would repeat a whole plan, whose first run may have advanced state that the statement shares, such as a `WITH` item. A mistake there would turn an error into a wrong answer.

## Test

`OperatorMemoryTest` asserts the 54000. Until it became a limit, it was an expected failure.
