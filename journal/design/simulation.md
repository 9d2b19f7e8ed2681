# The whole-cluster simulation

## Problem

KinDB has its own consensus, commit and cascade protocols. Scripted tests cover the interleavings that someone thought
of. We needed a search for the others, and evidence that the search can find anything.

## Design

- **Many small histories.** The model has at most 25 rows, and a range of keys is retired after two unknown outcomes,
  because each can double the checker's work. Large subtrees get a simpler check of their own: whole or absent.
- **Rare paths are counted from outside.** A decorator on the simulated messenger sees every call that a node serves.
  Decoding frames would have missed local calls, and counters would have put test code on the request path.
- **Safeguards are removed from the source, not switched off.** A flag could be set in a released node. The script
  first accepted any failing seed, and credited two mutations to a seed that failed without them. It now replays the seed.
- **Speed needed no work.** A profile of 24 seeds was flat (3% in the top method). 500 seeds took 341 s of CPU,
  JIT compilation included.

## What the mutations showed

12 of 17 were caught within 9 seeds. Five survived 60 seeds, and each pointed to a gap in the workload:

| Survivor | Why | Added | Then caught by seed |
|---|---|---|---|
| Ancestor check | Deep chains are rare among 25 sparse rows | An insert three levels below a concurrent delete | 8 |
| Tombstone blocks inserts | The model lets doomed rows linger | Inserting a deleted tenant again, then counting its old rows | 5 |
| Leadership confirmation | A paused leader reads of the election in its queue; its clients' reads began before it | A suspension that also drops messages, and new reads at its end | 7 |
| Uncertainty restart | Messages spread the clock faster than clients act | Skew, and a read through another node at the moment of an acknowledgement | 1 |
| Retention of commits | Few outages outlasted the 5 to 10 s retention | Two nodes down for 10 to 20 s | 193 |

## What the seeds found

Of the first 60 seeds one failed: an UPDATE reported 23503 from two different points in time. It now reads its row again
before it reports a violation. Two later failures were the model's: a transaction's intermediate references need no parent
at commit.

A review of the model for leniency found that a transaction could take effect anywhere between BEGIN and COMMIT, that
only one in ten committed, and that a rolled-back constraint change needed no cause. The first hid a real fault.
After tightening them, and adding wide transactions, long faults and late duplicates:

| Failure | Fix |
|---|---|
| A delete in a transaction ignored RESTRICT on a row that it also cascaded to | It is refused. The first reaction, to relax the model because no orphan results, was wrong: the docs promise a refusal |
| A transaction expanded a delete under SET NULL, and committed after the action became CASCADE | 40001 |
| A snapshot moved its timestamp and kept its old pin: a wrong total, in 1 of 6,000 seeds | Fixed in `txn.read` |
| 23505 for a doomed row whose cascade ended during the check, or crossed an edge whose action was changing | The row is read again, and the check follows the previous action |
| A child added after a transaction expanded its delete escaped through that transaction's UPDATE | 40001 |
| A late heartbeat made a replaced node active, delaying its repair by 300 s | A live successor at its address keeps it dead |
| That rule, written symmetrically, let the heartbeat kill the successor | Only a newer member supersedes |
| A late join request admitted a removed store, whose moves blocked the rebalancer | The leader asks the node before admitting it |
| A replaced member stayed listed after its successor was decommissioned | Both leave |

The last two also showed that the final check was wrong to require every member to be live: a lost store may stay listed.
It now requires that every running node is live and that they hold exactly three replicas of each partition.

Two failures were the checker's. It never tried a read between a delete and the end of its cascade unless that read had
already returned, and it doomed a row whose parent the same transaction went on to insert.

## Review of the relaxed checks

A reviewer that had written neither the system nor the checks (a model, like their authors) compared each relaxation with the invariants.

| Relaxation | Verdict | Action |
|---|---|---|
| A read may take effect between a delete and the end of its cascade | Valid. It is the exception in I6, and a read that begins after the acknowledgement is still rejected | Kept |
| A blocker outside the subtree counts only at commit | Hid a fault: a delete and a committed RESTRICT reference both succeeded | Undone, and [fixed](block-history.md) |
| A transaction may reference a key that it inserts later | Hid a fault: the child survived the delete of its parent, under a new row with the same key | Undone, and fixed |
| A transaction's intermediate references need no parent at commit | No committed state was wrong, but the history had no serial order | Undone; the commit checks those parents |
| A lost store may stay listed | Valid as documented, but the check also accepted one that still had a metadata vote | That is now refused. 3 of 150 seeds end with a lost store listed, none with a vote |
| `RandomQueryTest` draws windows only over groups | Hid no wrong answer, since 54000 is the documented limit, but no window over ungrouped rows was drawn any more | Drawn again for joins of up to three items; 12 scripts pass |

Seed 9506050 of 05804d7 ended with replicas still assigned to a lost store. A late heartbeat had made it active again, and its
successor at the same address was decommissioned before the leader noticed. The repair then waited for the dead-node timeout of
300 s. Decommissioning a live node now also removes every older member at its address.

## Contended profiles

The broad workload failed in about 1 of 3,500 seeds, too rarely to check a fix on one machine. Its blocks were 8% of the
operations and ran without pauses, and a seed now also can have few rows, up to 50% blocks, pauses inside them, and a
narrow set of actions. Half of the seeds under faults draw such a profile; the scenario `RACES` runs one without faults.

| Step | Result |
|---|---|
| Few rows and many blocks, drawn uniformly | 4 failures in 420 seeds. Only 27% of the single writes changed a row, and many blocks were empty |
| Draw a write up to 20 times, until the latest responses suggest that it applies | 56% change a row. Two new faults in about 1,300 seeds of half the length |
| Derive each codec once, not at each start of a node | The JIT compiler had 35% of the samples of 100 seeds, and 24% of 250 afterwards; the lengths differ, so the gain is not isolated. The rest of the profile is flat |

## A false alarm after a dropped key

Seeds 7148380 and 7166583 of 910f039 were the model's fault. A delete nulled a reference, the foreign key was dropped, and an
UPDATE stored the same parent key again, as it may without a constraint. The model had not yet seen the NULL, and took the
UPDATE for one that left a stale value unchanged. It now expects the stored key, and rejects NULL. Both seeds pass with
only that change.

## What the model still accepts

[The statement generator](statement-generator.md) describes the later workloads and their oracles.
A doomed row may appear among the children of any parent. A 40001 needs no cause. Once a block has changed a row, its
errors are not checked against the state, only that the block has no effect.

## The large sweeps

| Simulator | New seeds | Failed | Cause |
|---|---|---|---|
| 910f039 | 103,481 | **7** | In 5, a transaction committed a delete that a reference should have refused (fixed in 56fab5a). 2 were errors of the model |
| 56fab5a | 20,065 | 0 | |
| 60b4205 | 54,489 | **2** | A primary-key update of a doomed row got 23503 (fixed in 05804d7) |
| 05804d7 | 24,658 | **1** | The replicas of a lost store were not re-created within 60 s (fixed in 033b6c0) |
| 033b6c0 | 20,000 | 0 | |
| Several, up to eb06606 | 57,000 | **1** | [A RESTRICT reference below a row that a block had moved](block-history.md) (fixed in 464276d) |
| 464276d | 100,000 | 0 | |

A sweep of 30c1232, which still had that last fault, found nothing in 12 hours of CPU before I stopped it. So a clean sweep does not exclude a fault this rare.

## What the seeds found before release 0.4.0

About 1,000 plain seeds and 5,000 of the backup scenario ran before the final sweep.

| Seeds | Cause | In |
|---|---|---|
| 4000114, 4104631, 4104024 | A checker read a replica that had just begun to move, or had left its node | The checkers |
| 4001102 | The replay took a rewrite's lagging copy for the row | The checkers |
| 4101015 and many more | A repeated request made the audit compare two log entries | The product; no data differed |
| 4105501, 4107330 | [A commit stored a dangling deferred reference](../bugs/deferred-unique-ignored-the-blocks-cascade.md) | The product |
| 4105826, 4106389, 4107350 | [The current LSN preceded a commit](../bugs/current-lsn-preceded-a-commit.md) | The product |
| 4102816 | [A recovery waits for a removed node](../bugs/recovery-awaits-a-removed-node.md) | The product |

A plain seed now costs about 7 s of CPU and one of the backup scenario 3 s. So 20,000 plain seeds need about 40 CPU-hours, and were not run.
