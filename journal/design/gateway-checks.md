# Constraint checks as commit conditions

## Problem

An insert needs a free key and a live parent, usually in other partitions. Reading them first adds a round trip to every
write. Errors must still be PostgreSQL's, in PostgreSQL's order, and the same checks have to serve autocommit statements,
statements in a block, SET CONSTRAINTS and COMMIT.

## Options

| Option | Verdict |
|---|---|
| Always read, then commit | One more round trip per insert and per delete. Not built |
| Translate a failed condition into the error | The first no vote to arrive would choose between 23505 and 23503, and a doomed row could not be told from a live one. Not built |
| Assume first; after any refusal, read | Chosen. A plain insert sends only `Prepare` and `Resolve`, and a delete by key one `Prepare` (both asserted by tests). A statement that fails pays for one replicated no vote |

Checks read the newest state of each partition, not the statement's snapshot, so they never restart the statement.

## What went wrong

- **A reference to a UNIQUE key did not conflict with the parent's delete.** The model has one partition per row, so the
  reverse entry is always beside the parent. For a UNIQUE key it is not: the delete could vote "no entries" in one partition,
  an insert could commit entirely, and the delete could then lock the unchanged parent row. Found by reading the partition's
  lock code. Such a reference now also takes a shared lock on the entry prefix.
- **Retries that could not converge.** Before reporting a violation, the check walks the offending row's ancestors. An
  absent ancestor was taken as a race with a cascade, and retried. The random workload showed 30 s retry loops in 21 of 150
  seeds after a first fix: the ancestor was hidden by the transaction's own stale write. It showed only as a low commit
  count, since no invariant broke. With both cases excluded, 100 seeds had none.
- **A violation that never held.** An UPDATE read its row, the row was deleted, then the new parent was deleted, and the
  check reported 23503. The whole-cluster simulation's serial model found it. A violation is now reported only after the
  replaced rows have been read again and are unchanged.
- **A primary-key update looked like the removal of the row's UNIQUE keys**, and ON UPDATE CASCADE then saw children that it
  had "missed". Found by the first test of that case.
- **An intent for every deleted row.** The first version probed whenever the optimistic attempt failed or the transaction
  had other writes. Deletes whose blocking edges are directly below the row are now decided by range conditions.

## Do the tests notice?

Each of these was switched off alone, and the scripted races were run. Every change failed at least one test.

| Switched off | Failing tests |
|---|---|
| Ancestor check for blocking references | 5 or more |
| Intent token in the commit | 2 |
| Ancestor check for the old parent | 1 |
| Key stamps on ancestor locks | 1 |
| Locking an absent ancestor | 1 |
| Check for adopted dangling references | 1 |
| Shared lock on the entry prefix | 1 |

In the simulator, 100,000 races of a restricted delete against an insert ended with exactly one success each: the delete won
88,430 with the edge directly below the row, and 88,296 with it three levels down. No statement timed out.

## The probe's speed

A refused delete above 250,000 rows, each with a blocking edge, on three local nodes with 64 partitions. The machine was
shared (load average 43 to 62 on 32 cores), the builds differed in other commits too, and the runs were not alternated.

| Round | Three runs |
|---|---|
| 128 pages of at most 256 entries | 12.3, 11.5 and 10.5 s |
| 16,384 entries: 512 first pages, or 16 pages of 1,024 | 9.0, 5.1 and 5.0 s |

It still sends one `ScanEntries` per row and edge, and confirms each entry on the way down. A request with many prefixes,
and confirming only the path to a blocker, are the next steps.

## Chains that outrun their cascade

I11 asks for the ancestor check on cyclic edges while a cascade is overdue, but the partition at the tip of a chain does not
know of the cascade. Always checking makes building a chain quadratic. Polling the running cascades costs one request per
partition, from every event loop. Sampling one insert per second in the background costs neither, and a stream that is fast
enough to outrun a cascade is likely to be sampled.
