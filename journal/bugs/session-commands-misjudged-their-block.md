# Session commands misjudged their transaction block

Found by an independent model tester (clients and connectors). Each case was confirmed on PostgreSQL 15.

| Symptom | Cause | Fix |
|---|---|---|
| `RESET transaction_isolation` and `SET transaction_read_only TO DEFAULT` were ignored | They changed the stored settings, but the block keeps its own modes | A reset takes the path of `SET`. PostgreSQL 15 omits its checks for a reset, and changes even a running transaction's modes. KinDB gives 0A000 there |
| `SET TRANSACTION` gave 25001 after `SET CONSTRAINTS` or a released savepoint | Any use of the transaction object counted as a query | The block records its first query, and the level can be replaced until then. After `LOCK TABLE`, a new level gives 0A000 |
| `INSERT ...; DISCARD ALL` in one string succeeded | Only an explicit block was refused | An implicit one gives 25001 too |
| `CREATE DATABASE` gave 25001 if Flush followed its Execute | Every Execute without a Sync began an implicit block | A statement that is refused in a block begins none, and commits at once |

Cost: a client that sent `DISCARD ALL` together with other statements now gets PostgreSQL's error.

Tests, which failed before the fix: `transaction_modes.test`, `PortalTest.standaloneCommandIsRefusedInAnImplicitBlock` and
`standaloneCommandsCommitBeforeSync`.

Later, an independent model tester (entries and operators) changed the modes after `DEALLOCATE ALL`. PostgreSQL takes a snapshot for `DEALLOCATE`, `CLOSE` and `DISCARD`, so they now
count as queries. `transaction_modes.test` has these cases too.
