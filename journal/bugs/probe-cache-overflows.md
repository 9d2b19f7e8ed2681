# A delete's probe has no answer once its rows exceed the cache

Open. Found by an independent model tester of the [probe's cache](probe-followed-every-path.md).

## How it shows

Each of 24 tables has two CASCADE keys to the previous one, and an empty table has a RESTRICT key to the last. A delete of 100 rows from the first takes 5.2 s with 1,000 rows in each table.
With 1,500, it has no answer after 60 s.

## Cause

From the code and the threshold: `DeleteProbe.cacheVisit` clears its cache at 2 MiB, or about 19,000 keys. Pending tasks then search the evicted rows again, which fills it again.

## Rejected fixes

Neither was implemented.

- Remembering these rows as those of cyclic tables would refuse large deletes that now succeed, with 54000. The path count is an upper bound that four levels with three CASCADE keys each can exceed.
- A larger cache only moves the threshold, and takes memory from other statements.

## Test

`ProbePathCountTest.readsOfASubtreeAboveTheCacheAreBounded`, an expected failure.
