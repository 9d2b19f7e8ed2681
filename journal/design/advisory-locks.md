# Advisory locks

## Problem

Flyway calls `pg_try_advisory_xact_lock` before it migrates, and two application instances may be connected to different
nodes. A lock that only one node knows would let both run a migration. In PostgreSQL the lock dies with the server that
holds it. Here the holder's node can fail alone, and no safety property may depend on a clock.

## Options

None of the rejected options was built or timed.

| Option | Verdict |
|---|---|
| A lease that the holder renews | A paused node would lose its lock while its client continues. It depends on clocks |
| No stored state: mark the key locally, then ask every node | Any dead node blocks all locks, and two contenders can both lose |
| A row lock in a transaction | Transactions are optimistic and hold nothing before they commit |
| Store the holder in a replicated row, and ask only that holder | Chosen |

The row says who *may* hold the key. A contender asks that event loop, and replaces it by compare-and-set if it answers
no or its node has been removed. Node ids are never reused, so removal is final. Releasing is local and immediate, and a
restarted node answers no without any recovery step.

A release also erases the stored holder in the background, so that a failure affects only locks that were held, or had
just been released.

At first a dead holder kept its lock until it restarted or was removed. One lost machine could then block every
migration until an operator acted. Now a contender also replaces a holder that does not answer and has exceeded the
dead-node timeout. That alone would be the rejected lease, so a session with locks reads their rows before each statement,
COMMIT included, and is refused if it has lost one. The clock decides only when a lock ends. A statement that passed its
check before the takeover can still finish after it; making the row a condition of each commit would close that gap for writes but
not for DDL, and was not built.

Keys hash to 4,096 rows, so that an application that locks one key per entity leaves no row per key behind.

## Checks

`AdvisoryLockTest` runs 12 concurrent contenders on four simulated nodes, a crash followed by a restart, a crash
followed by removal, and a pause beyond the dead-node timeout. `ClientCompatibilityTest` runs two Flyway instances at once against different nodes. The seeded fault
simulation does not take advisory locks.
