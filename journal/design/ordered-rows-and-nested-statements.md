# Ordered rows and nested statements

**Problem.** Independent model testers wrote 32 scripts against the functions and triggers of 0.4.0. Most had one of three causes: calls overlapped or ran ahead of
earlier rows, nested statements had an execution path of their own, and five places selected triggers. `docs/internals/routines.md` has the rules that replaced them.

## Which plans order their rows

| Option | Verdict |
|---|---|
| Every plan with a function or trigger | Not built. A timestamp trigger would draw each serial value by its own request, and a STABLE function would lose its 64 concurrent reads |
| By declared volatility | The old rule. A STABLE function can call a volatile one, also through a view |
| By the reached tokens, with single sequence calls in every ordered plan | Built first. An INSERT with a reading BEFORE trigger took 399 to 413 ms instead of 144 to 181, and one with a BEFORE audit trigger 456 to 525 instead of 291 to 304 |
| **The same, with single sequence calls only if a function may use a sequence or a setting** | Chosen. An audit table with a serial key still counts as such a use |

A conjunct with such a call leaves the plan's input, and is tested just before its row's write. Limiting the batch of targets to one row would also have worked, but loses the key order that prevents deadlocks.

## Snapshots of volatile functions

Opening a block for every such query was rejected: its result could not stream, and cursors would be refused. Each query is instead a read-only transaction of its own, or a statement of the open block.

## Cost

Three nodes on one machine, 12 partitions, four shared cores, at a load average of 25 to 40 on 32 cores. 0.4.0 and the new code ran alternately, three times each. Each figure is the median of
five statements after four warm-ups, in milliseconds. The new build had other changes too. Runs of one build differ by up to a factor of two, so small differences mean nothing.

| 1,000 rows | 0.4.0 | New |
|---|---|---|
| INSERT, no trigger | 10, 10, 13 | 18, 12, 20 |
| The same, in an earlier series | 14, 15, 12 | 15, 13, 14 |
| INSERT, timestamp trigger | 23, 26, 35 | 36, 32, 39 |
| INSERT, AFTER audit trigger | 237, 287, 331 | 304, 325, 215 |
| INSERT, BEFORE audit trigger | 247, 294, 383 | 320, 309, 223 |
| INSERT, BEFORE trigger that reads | 152, 148, 191 | 164, 162, 132 |
| COPY, no trigger | 14, 13, 13 | 12, 12, 17 |
| COPY, AFTER audit trigger | 398, 451, 536 | 504, 510, 280 |
| COPY, BEFORE audit trigger | 332, 410, 473 | 463, 447, 256 |
| Query, STABLE function that reads a key | 16, 16, 17 | 17, 17, 20 |
| Query, volatile function that reads a key | 104, 109, 136 | 142, 129, 72 |
| Query without a function | 11, 10, 15 | 11, 10, 12 |
| 100 rows, volatile function that scans | 70, 73, 79 | 110, 96, 148 |

The audit table has a random key. Only the last row shows a clear cost, which is a snapshot for each scan. The two series disagree about the plain INSERT, which needs a quiet machine.

## What failed

- Deferring the foreign keys of early buffered rows, as their deferrable keys are, was not built. `BlockHistory` requires each key to hold after every statement number, and each early buffering has its own number.
- `RandomRoutineTest` fails on 0.4.0 for 12 of 12 seeds. On the first fixes it found five more faults: a reverted SET, a STABLE function and a WHERE clause that ran ahead of a changed setting,
  checks that began under a closed catalog version, and long calls that confirmed the catalog only at their end.
- A later run of 20,000 new cases had two more failures of the last kinds, in seeds 1243 and 1361. Both are fixed and always run.
- Its first form changed the schema without any pause. One committed cascade, with no trigger, then made no progress for 300 s. The test paused for 20 ms until that [was fixed](../bugs/cascade-trails-a-series-of-schema-changes.md).
- Without the pause, 7 of 56 seeds got 40001 from [an unconfirmed catalog](../bugs/slow-body-never-confirmed-its-catalog.md). After that fix, seeds 6001 to 6400, which are 20,000 cases, all passed. So did seeds 8001 to 8400, after the fixes below.
- Testing each conjunct after the previous row's write also ran that row's [referential actions](../bugs/function-saw-the-actions-of-earlier-rows.md), which 0.4.0 had not. The generator did not find it.
