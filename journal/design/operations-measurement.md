# Measuring moves, schema changes and failover

## The generator was part of the result

The first script started a new generator for each phase. Its JVM was cold each time, and the load paused in between.
`bench mix --phases` now runs through a whole scenario. 64 connections were also too few: at 5,000 requests/s the generator
falls behind as soon as the mean latency exceeds 13 ms, and a moderate slowdown then reads as a p99 of seconds.

## 24 nodes on one machine

| CPUs | Schema | Giant delete while growing | p99 meanwhile |
|---|---|---|--:|
| 12, shared disk | With probe edges | 300,000 rows: 79 s | Not recorded; the run timed out |
| 12, shared disk | With probe edges | 200,000 rows: 56 s | 2,408 ms |
| 32, quiet | Plain | 500,000 rows: 16.6 s | 210 ms |

On 12 CPUs the JIT compilers of the nodes took 25 to 50% of all CPU time throughout the growth. The first two rows also
include the probe, which the script did not yet report separately. On three idle nodes it was half of such a delete (6 of 10
and 7 of 14 s). I guessed that its rounds were too small, but they already hold 512 reads. What remains is that one event
loop does all of it, and that a leader change at the root restarts it. Neither was changed. The CPUs and the schema both
differ in the third row, so it does not say which matters more.

## Where the promises are tested

| Promise | Tests |
|---|---|
| No old rule after DDL is acknowledged | `SchemaChangeFaultTest.noNodeUsesTheOldRuleOnceAChangeIsAcknowledged`, `nodeThatCannotCatchUpRefusesRetryably`; `CatalogChangeTest.nodeBelowMinimumVersionRefuses` |
| The model checker's catalog counterexamples | `ConstraintRolloutTest`, one test for each of ten; the absent ancestor is in `CascadeRaceTest` |
| A failed or successful foreign key under deletes | `SchemaChangeTest.failingCascadeKeyRemovesNoRowUnderConcurrentDeletes`, `failedValidationNamesARowAndLeavesNoTrace`, `deleteInAnyStateOfANewKeyLeavesNoOrphanUnderIt` |
| A job survives its leader, and waits for no dead node | `SchemaChangeFaultTest.jobSurvivesACrashOfTheMetadataLeaderInEveryState`, `deadNodeAndIdleTransactionDoNotBlockAChange` |
| A crash at each stage of a move | `RebalancingTest.crashOfTheSourceTargetOrMetadataLeaderLosesNothing` |

These run in the simulator, not on real processes.

## A crash of the JVM

One node died with SIGSEGV in G1's card queue, within seconds of attaching async-profiler to it. It did not recur, with or
without the profiler, and its cause is unknown.
