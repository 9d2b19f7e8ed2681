# A store that cannot prove that it is current does not vote

**Problem.** A block-level rollback, and a return to the original of a copied directory, [passed as a restart](../bugs/rollback-passes-as-restart.md). The node then formed a majority with one that had
missed the lost writes, and a count of 100 acknowledged rows gave 0. That entry shows two executions that no disk can tell apart, and assumes that the first must serve.
It need not: all three replicas have stopped in it, and a refusal keeps every promise.

**Decision.** State outside the disk separates a restart of the process from everything else. [The manual](../../docs/internals/replication.md#the-restart-rule) has the five clauses.
They come from an explicit-state model of one group with three or five voters, which is not part of this repository.

## Options

| Option | Result |
|---|---|
| Suspect every start | Built earlier. Two intact nodes of three never served after one had restarted |
| The kernel's boot id alone | Not built: the losses that were reproduced all happened within one boot of the kernel |
| A suspect asks every voter for its log, as `RestoreGuard` does | The model loses a commit with it. With five voters, an acknowledgement outlives its sender's rollback. With three, two nodes forget an election whose higher term returns later. It stays for clusters before version 5 |
| A record on a tmpfs, rejoin entries, and recovery elections in new epochs | Chosen |

## Choices that the model left open

| Subject | Choice | Why |
|---|---|---|
| Writing the record | One `pwrite` after each sync | A mapping is faster, but needs explicit unmapping, and eviction needs the modification time |
| Its name | The WAL's salt | It is known where the store is opened, and a rollback keeps it |
| Its cleanup | Keep the newest 1,024 | Deleting the records of absent directories would also hit a directory that is being moved. An evicted record costs one rejoin |
| A record that is ahead of the store | Only suspicion | It would reveal the rollback of a sole voter, but a one-node cluster and its copy on one machine would block each other at each restart |
| Suspicion | The store has the id of its last unproven boot, and each group the id that it has cleared | One write marks all replicas, also those that do not exist yet. So each moved replica costs one rejoin entry |
| A founder's first boot | Its bootstrapped replicas are trusted | Otherwise founding needs every voter, and ignores the preferred leaders |
| A voter without a replica | Grants every round, and stores nothing | That equals a vote followed by a rollback, which the model allows |
| The commit of a configuration | Is written to the WAL | Otherwise a recovery in an idle group waits for a voter that was decommissioned |
| A poll before the reservation | Added | An epoch has 17 bits, so a blocked group must not use one for each attempt |
| The override | Names the lost nodes, is kept in memory, and ends with the next leader | It must work while the metadata group waits, and must not weaken a later recovery |
| A store of 0.2.0 | Waits once for all other voters | It has no end marker, so a truncation resembles a torn write |

## Measurements

The machine was shared, with a load average of about 60 on 32 cores.

| Subject | Without | With |
|---|---|---|
| A loop of 4 kB writes with `fdatasync`, medians of three runs | 240 to 283 µs | 4 to 9 µs more for the record. Not measured end to end |
| Three nodes with 4,096 partitions on three CPUs, from their start to a full scan, alternately with and without their records | 19.4, 22.4 and 29.0 s | 21.6, 29.3 and 21.9 s with recovery elections |
| 64 simulated groups until all have a leader, with syncs of up to 10 ms, 500 ms and 2 s | 0.4, 1.1 and 7.4 s | 3.0, 4.3 and 16.9 s |

## What failed

- **Candidates cancelled each other on slow disks.** One slow sync released the answers to all polls at once. Each reservation now doubles the timeout, and repeated candidates choose different epochs.
  With syncs of up to 8 s, 64 groups still did not all recover in 300 s. That looked like the same fault, but ordinary elections did not finish either.
- **A voter whose removal was uncommitted kept following a leader that had stepped down**, because pre-votes go only to the latest voters. A recovery request now ends that too.
- **15 of 6,000 seeds of `RandomFaultTest` stalled**, and none of the first 240. A leader kept transferring to a suspect that had answered only during transfers, and a repeated override kept postponing the poll.
- **The first cluster simulation diverged.** Its disk image was from the second before the cached cluster image had version 5, so the rule did not apply. That limit is in the manual.
- **A founder that had not yet bootstrapped its replica granted a recovery**, and then trusted a replica that did not know of that vote. The logs diverged in 2 of about 33,000 seeds.
  The window had been judged unreachable. A first boot now grants nothing without a replica.
- **One rollback while a group grows from two voters to three loses commits** (seed 20711 of `losesNothingWhenRemovedVotersStayAsLearners`). The leader and the new voter commit, the leader is rolled back,
  and the two old voters recover. That is outside the assumption of an intact old voter, and was [fixed later](../bugs/third-voter-forgotten.md).
  Requiring both old voters to acknowledge the addition would be safe. It is not enough by itself: if one of them is a suspect, the other two still win ordinary elections and commit nothing, so such a group must choose a recovery election instead.
- **Of 20,000 further seeds of `losesNothingToSilentRollbacks`, from 7,000,000, four failed** before the founder's fix. Three of them pass with it. Seed 7005017 still confirms a stale read, for the same cause as the growth from two voters.
- **Peer marks hid the rule from the simulator.** They discard most rolled-back stores, so the seeds with silent rollbacks ignore them.
- **The test for absent replicas survived its mutation.** The deposed leader had stepped down before it sent the snapshot. The test now counts the snapshots.

## Tests

Random rollbacks reach only a minority, because nothing tells the simulator whether a larger rollback leaves an intact holder. Epochs matter only beyond that, so `RollbackTraceTest` scripts those executions
on real Raft cores. `scripts/mutations.txt` removes 22 parts of the rule. The clause that no process receives its predecessor's messages has no mutation: no known execution loses a write through it alone,
because the poll reports reserved epochs and terms have random bits.
