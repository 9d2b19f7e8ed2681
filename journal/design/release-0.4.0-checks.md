# Checks of release 0.4.0

A model that wrote none of the release ran these checks.

## Histories with power loss

**Question.** Does every acknowledged write survive when a machine loses its unsynced writes, and do the promises hold while it, a majority or
all machines return during moves and DDL?

One machine cannot answer that. SIGKILL keeps the page cache, so a missing or misplaced sync goes unnoticed, and the simulator replaces RocksDB and the file system.
Since the last such run, on 0.2.0, the restart rule, the log's layout and the change log have changed what is synced and when.

The smallest cluster that answers it has five servers and a client: four that hold replicas at all times, so that a node can lack a partition, and one that joins and leaves.

The first run did not pass, because [long reads starved](../bugs/long-reads-starved-on-a-real-network.md). **Second question:** does the same schedule pass with that fix?

The second run left 3 cascades unconfirmed. **Third question:** does the final code, with larger chunks of keys, pass the same schedule?

Each run had five two-core servers with TLS, 256 partitions and a round trip of 2 to 3 ms. It recorded `--duration 560 --rate 25` beside the mix at 500 requests a second, while the fifth node
received 16 replicas a minute and the recorder changed constraints. A power loss dropped all unsynced writes, and all but two also erased the restart record.

| Power loss of | Count | Variants |
|---|--:|---|
| One node | 6 | Behind a network partition; the target of the moves; a second node while the first rejoins |
| Three nodes | 2 | |
| All nodes | 6 | With slow disks; again during the recovery; two nodes return 12 s after the others |

| Commit | Families | Violations | Small cascades: p99, maximum | Large cascades: p50, maximum | Not confirmed in 60 s | The mix, `kindb check` |
|---|--:|---|---|---|--:|---|
| 7be8e35b | 4,097 | None | 26 s, 34 s | 47 s, 525 s | 49 | Correct, clean |
| 1da05dda with the first form of the fix | 5,923 | None | 28 s, 41 s | 3.1 s, 117 s | 3 | Correct, clean |
| fa7061b1 | 6,924 | None | 24 s, 36 s | 1.8 s, 89 s | 2 | Correct, clean |

The times include the outages, of 10 to 25 s for all nodes. No node logged an error. **So no run lost a write or answered wrongly, but none passed:** the command also fails for an unconfirmed cascade. I did not thin out the faults to get a pass.
The one family of the second run that I traced had been acknowledged as complete just before all nodes lost power. Its next three reads timed out, two of them while the cold JVMs worked off the mix's backlog.

## On one machine

The machine had 32 cores and a load average of 100 to 225, so checks with a time limit often failed for lack of CPU time. None gave a wrong answer.

| Check | Commit | Result |
|---|---|---|
| The mix and a history on 16 nodes of 512 MB for 180 s, with at least three kills, a join and schema changes | 54413d83 | Passed, with 1,463 families and a clean audit |
| `kindb demo` in a fresh clone with an empty Maven repository | 54413d83 | Passed |
| `bin/test` in that clone | The same | Only in part: about half of the modules with the linters, and then all without them, running only `ArchitectureTest`. Both resolved every dependency |
| `scripts/check-release` | 40dca25c, fa7061b1 | Passed |
| `scripts/check-upgrade` from 512b276f | 40dca25c, fa7061b1 | Passed: three histories, the mix and the audit |
| `ReleasedDataTest`, with formats 1 to 4 and SIGKILL | 7be8e35b or just before | Passed |
| `FlywayMigrationTest` with 50,000 tasks at 500 requests a second | The same | No request failed |
| `scripts/check-applications` | 8cba8b06 | Redmine and Gitea passed. PostgreSQL itself gave Redmine four errors in 100 new issues, which I did not examine |
| `scripts/check-disk-faults` | 8cba8b06, fa7061b1 | 19 of 38 passed, and 15 were not reached. `growth` and `shedding` got 40001 twice each, and two damaged stores were not replaced within 120 s. The logs that I read show event loops that stalled for seconds |

### Reproduction scripts

The 158 scripts that reproduce earlier bugs ran on 54413d83, and 146 passed there. Most had also passed on 40dca25c.

| Script that did not pass | Evidence |
|---|---|
| A restore refuses a GIN index; an upgrade from 0.1.0 serves within 90 s during a long cascade | Intended changes: GIN is supported, and such a cluster first completes its cascades. They pass with SP-GiST, and with a longer wait for the start |
| `ROLLBACK TO` obeys a cancel request | Its setup exceeded a `statement_timeout` of 2 s, as on 512b276f. It passed once on 54413d83 when repeated |
| Three large deletes | A connection exceeded its timeout of a few seconds. The one that I compared fails alike on 512b276f. **They never reached their checks** |
| A SELECT during a join, with 4,096 partitions | Passed on 40dca25c. Later one query exceeded 60 s, and once the setup lost its metadata leader. No query got 40001 |
| Inserts outrun a cascade | **Failed in all six runs.** The appender was stopped after 19,000 to 24,000 rows, but that chain outlasted 60 s. One run of 512b276f beside one of these passed narrowly, with 17,000 rows. Load is likely, and a slower chain is not excluded |
| SET NULL of 3 million rows with a composite index | **123 s** instead of 60, at a load average of 133. Not repeated |
| A TLS reconnect storm, a starved node, a restart under load | They need six idle CPUs. On fa7061b1 and busy CPUs, the first two passed and the third had a p99 of 3.4 s instead of 1 s. On idle CPUs it passed once on 803770ad, with 883 ms |

So many scripts first failed in `kindb init`, which waited 10 s for a node to listen, that it now waits 45 s.

### Mutations

Of 109 mutations, the script caught 99, on 40dca25c, 54413d83 or 8cba8b06. Four more failed their tests when applied outside the script, which did not reach them in time. All clauses of the restart rule were caught on 40dca25c.

- Lists no longer reach the code that `known-commit-entries` removes, so `ListOrderTest` had stopped catching it. `KnownCommitScanTest` does.
- The script did not recognize the failure of an inherited test, and two names had a space.
- A seed cost 6 to 20 s of CPU time, against 1.6 s on 0.2.0, so the thousands of seeds that rare mutations need were out of reach. Fourteen mutations now name a scripted test.
  That is a weaker statement about the simulator: six of them had survived 12 to 40 seeds, and the others were not tried.
- **Not shown to be caught:** `exempt-through-tombstones` (36 seeds and three test classes), `tier-range-deletion` (20 seeds), `rollback-expansion` (12 seeds and `AbandonedExpansionTest`),
  and `spilled-overlap`, `second-wave` and `subtree-change` (a few test classes, no seeds).

## Results that 0.3.0 left unexplained

| Result | State |
|---|---|
| Two restored voters of five; `assume-complete` created unasked | Fixed by the [restart rule](restart-rule.md). The reproduction passes, and the code that created the file is gone |
| [Seed 35](memory-budget.md) of `kindb bench stress` ended with other values | The check now waits for cascades. That seed passes on three nodes of 512 MB, though a seed does not fix the timing |
| [One surplus row](scale.md) | Repeated. Of 16 runs of `bench mix --phases` on empty input, five changed the data: one added a row to the child tables, and one removed a row. So the generators could write it |
| [Stalls of 25 and 50 s](scale.md) | Not repeated at that scale. They match [a growing cache](growing-collections.md) and [a cold node that takes its leaderships back](restart-under-load.md) |
| Unconfirmed cascades in histories | Repeated, with [a cause](../bugs/long-reads-starved-on-a-real-network.md) |
| A third delete passed two permits | [Repeated and fixed](../bugs/concurrent-large-deletes-were-all-admitted.md) |
| `/ready` with diverged partitions | It gives 503 |
| Four differences in [interleavings](interleaving-test.md) | Each has a serial order, and a row in the manual |
