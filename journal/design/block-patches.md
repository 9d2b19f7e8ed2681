# Updates of a hot row in transaction blocks

Block patches were removed when blocks got [row locks](row-locks.md).

## Problem

In the tenant layout, a block sets a task's `updated_at` and inserts a comment. Under Zipf traffic about 2.5% of these blocks got
40001, because the commit required the task's version. The others then took leases, which serialize a row over three of the client's
round trips. Inserts had the worst p99 of all request types, and single ones took over a second.

## Options

| Option | Verdict |
|---|---|
| The gateway runs the block again after a conflict | Not built. Each conflict costs a replicated no vote, and a hot row still commits once per round |
| Always apply the update again at the commit | Wrong. Applications update a parent to lock it, and then read its children. PostgreSQL serializes two such blocks, and both would commit here |
| Apply it again only if the block has read nothing since | Chosen. The statements could then have run at the commit |
| Also require the row's key stamp, always | A reassigned task would still fail the block. It is required only if a check may have used the row's keys: a verified UNIQUE check, for one, ignores the entries of rows that the block wrote |

Whether a block will read is unknown when its update runs. So a patch takes no lease unless a recent block's patch of that row was
discarded or was refused its lock.

## Measurements

"Off" and "on" are the builds of [co-located cascades](colocated-cascades.md#measurements).

| Measure | Off | On |
|---|---|---|
| Retries in three alternating runs of the mix, each with about 130,000 inserts | 1,940; 2,668; 2,385 | 162; 215; 188 |
| Blocks a second that increment one of 10,000 rows and one of 2, 32 pgbench clients, single run | 802 | 833 |

The second row gains nothing, because a patch in a multi-partition transaction may still abort, so no other can build on it.
I did not classify the remaining retries; a block whose task has just been deleted still gets 40001.
