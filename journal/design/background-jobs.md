# DDL beside a long backfill

## Problem

One job ran at a time. An index on a billion rows would so have blocked every other DDL statement for half an hour, by an estimate from the backfill's rate.

## Options

Only the last was built. The others were judged from the code.

| Option | Verdict |
|---|---|
| Several jobs publish versions in turns | A transaction block assumes that only its job replaces the newest version, and a transitional version would stay live for as long as another job takes |
| Suspend the long job between two tasks | A task takes up to 4 s, which each statement would wait. Shorter tasks send smaller requests to 4,096 partitions. An idle block would stop the backfill |
| Let the next version interrupt the tasks | An interrupted backfill ends with a pass over the whole index, so one `ADD COLUMN` would double its time |
| **Only the work runs beside other jobs, and its tasks follow their versions** | One job still publishes at a time, so I12 to I14 are as before |

To decide whether a statement is independent, I first listed dependencies: names, enum types, schemas, owners. Each later feature would have had to extend that list.
The statement is instead bound three times, against the background job's success, its rollback and the present, and the results must be equal. A password's salt is random, so roles count only by their ids.

## The model

I extended the model of the design, which had one constraint change at a time. A foreign key is added, and during its backfill or validation another change replaces the action of an ancestor's key, or drops that key. The work's steps interleave with all phases of that rollout.

| Concurrent operations | Scenarios | States | Violations |
|---|--:|--:|--:|
| 2 | 280 | 1,092,978 | 0 |
| 3 | 224 | 9,408,030 | 0 |

If the job may resume before its work has ended, 12 of the first 20 scenarios fail. The model has no lost versions; `LostBackfillTest` covers those.

## A mistake on the way

My first version retired the predecessor, and then moved the job to the background unless its work had ended meanwhile. But the retirement tells each partition that the version is complete.
A job that then stayed in the foreground, or a change of the leader, would have let a partition with a truncated log accept the index. The move now comes first, and no turn is granted before the retirement.

## What remains

A block cannot wait for a background job once it has staged DDL, since that job needs the block's turn. It gets 40001. Nor does a block's own backfill move to the background. Both need the same two things:

- The block applies the other jobs' deltas to its base, view, shared and savepoint catalogs when it resumes, and reserves the tables that it has written.
- `CommitDecision` compares job ids, which then no longer rise in the order of the decisions. The version of the resumption could take their place.
