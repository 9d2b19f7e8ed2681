# Rechecks whose result depends on PostgreSQL's plan

**Problem.** After a lock wait, a changed row under `NOT EXISTS`, or under `ANY` with another comparison than `=`, can qualify here and not in PostgreSQL, or the reverse.

**Attempt.** To copy PostgreSQL's rule we ran it on PostgreSQL 15. One session changes `k` from 2 to 5, while another waits to update that row.

| Condition | Rows of `s` | PostgreSQL | KinDB's rule |
|---|---|---|---|
| `NOT EXISTS (SELECT FROM s WHERE s.k = t.k)` | 5 | UPDATE 1 | UPDATE 0 |
| The same with `OFFSET 0` in the subquery | 5 | UPDATE 0 | UPDATE 0 |
| `k < ANY (SELECT k FROM s)` | 3, then 9 | UPDATE 0 | UPDATE 1 |
| The same | 9, then 3 | UPDATE 1 | UPDATE 1 |

**Result.** There is no rule to copy. Equivalent statements on equal data give both answers, by the plan and the physical order of rows. KinDB gives the one in which the
condition holds for the row's newest version. The other would write a row that fails its WHERE clause, or skip one that satisfies it. Both stay in the manual's differences.
