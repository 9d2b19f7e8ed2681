# Idle sessions retained the memory of their unnamed statements

**Found by** an independent model tester (clients).

**Symptom.** On a 512 MB node, 70 connections each sent one `INSERT` of 600 kB through psycopg, and stayed idle. The last 35 got 40001. Release 0.2.0 accepted all.

**Cause.** The protocol keeps the unnamed statement until the next Parse or simple query, and [its text is reserved](prepared-statements-exhaust-heap.md) for that long.

**Fix.** After a Sync outside a block, a large unnamed statement that was bound or has failed can be evicted (`IdleStatements`). One that was only described stays, since pgx and asyncpg bind it in a second round trip.
Two alternatives were rejected: not counting the text lets a pool exhaust the heap, and dropping it at every Sync breaks repeated `PQexecPrepared("")` on an idle node.

**Cost.** A client that binds such a statement again without a Parse gets 26000 if it was evicted.

**Test.** `SessionMemoryTest.unnamedStatementsOfIdleSessionsLeaveMemoryForOthers` failed before the fix.
