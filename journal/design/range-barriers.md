# Barriers on key ranges

**Problem.** A partial barrier stopped every commit of the partitions that a list had read. It needed probes, two kinds of debt and a scan that followed entries, and it had two wrong answers: [prepared commits](../bugs/partial-barrier-ignored-prepared-commits.md) and [cascade steps](../bugs/partial-barrier-ignored-cascade-steps.md).
[The protocol](../../docs/internals/snapshots.md#range-barriers) has the argument for what replaced it.

| Option | Verdict |
|---|---|
| Keep the barrier, and leave the votes below its timestamp uncertain | The first fix. It is correct, but a list then restarted four times instead of three, and cascade steps stayed unordered |
| Shared locks for the reader, with wait-die | Not built. Readers would abort writers or restart without a bound |
| Open the barrier, and wait for the outcomes of prepared commits | Not built. Such a commit can wait for another barrier in another partition, so two barriers deadlock |
| Delay only the acknowledgements | Not built. A later write with a slow clock would still fall into the snapshot |
| **Report the undecided commits, and read their participants' clocks after the instant** | Chosen. It waits for no commit, and a write that is neither reported nor delayed expires the barrier, whatever its source |
| Choose the timestamp below the votes that nobody can know yet | Not built. It would save the wait for the outcomes of the inserts that the previous barrier has just released, which is about one commit's latency in each cycle. It is the next thing to try |

A model that tested the change found two holes by reading: a second opening in one partition hid the expiry of the first, and a validation could end before the first page's last key. Both are fixed.

`BusyParentBenchmark`, seed 1, in simulated ms:

| Writes a second under the parent | Lists before: p50; p99 | After |
|---|---|---|
| 20 | 241; 748 | 145; 341 |
| 100 | 746; 1,237 | 124; 317 |

At 100 a second the writes' median fell from 55 ms to 34. On [real processes](../../docs/performance.md#snapshots) the lists of a busy parent became 2.5 times as fast, but reached only 9% to 34% of PostgreSQL's rate. The goal was half.
