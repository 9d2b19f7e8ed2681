# The parts of a statement attempt

**Problem.** One class ran a statement's body. Bug fixes grew it from 403 to 889 lines and 34 fields, for reads, locks, patches, upserts, portals, waiters and migrations, behind one interface of about 40 methods.
Three write shortcuts each had their own conditions, in three classes. A trigger would have to find and disable each.

| Part | Job | Exists |
|---|---|---|
| `StatementAttempt` | The catalog version, and whether the body can run again | Always |
| `StatementReads` | The snapshot, its pin and a waiter's targets | Always |
| `StatementLocks` | Whether to wait, and under which catalog version | From the first lock |
| `StatementWrites` | The writes, and one predicate for all shortcuts | From the first write |

The body's result is one sealed `WriteSet`, which `WriteAttempt` applies in one switch. The retry flags and counters are part of the immutable `AttemptMode`, so a unit test covers them.

| Option for migrations | Result |
|---|---|
| A decorator around every read and write | About 40 delegating methods. It also learns of a table too late to lock it before the snapshot |
| Ask the body for its tables before it starts | Chosen, with [the migration rule](migration-table-locks.md). Only a block with staged DDL asks |

**Cost.** By the source, an autocommit read allocates one new object and no longer allocates five for writes. A write allocates three new ones, and no longer a lambda and two lookup trees.
An operator reaches a part through one more field load.
