# Query rewrites

**Problem.** The cost of a tenant's query depended on its spelling. With 300,000 tasks, a small tenant's took 1.8 ms through `IN` and 4 s through `EXISTS`.
Reading what ORMs generate showed three more spellings that read every tenant: `id IN (SELECT task_id FROM comments ...)` beside a selective condition, a join with
a grouped subquery, and `LEFT JOIN (a JOIN b)`.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Semi-joins | The two existing forms, a set and a probe for each row, are converted into each other. The block is planned with each, one condition at a time | A semi-join unit in the join search. It would add columns to the block's rows, which the recheck of a locked row and every later clause address by index. The recheck now keeps the condition as written |
| A set that is far larger than estimated | The plan holds both forms, and abandons the set at a quarter of the statement's memory | Trusting the estimate: a huge tenant would get 54000 from a query that used to stream |
| Conditions that can fail, such as a division | Left out of the set and of a union's predicates, and the original condition is tested as well | Moving them, as PostgreSQL may. A working query could start to fail after a change of statistics |
| `NOT IN` | Converted only for primary keys and explicit conditions | Trusting `NOT NULL`: a snapshot can be older than the constraint |
| Duplicates in a union of indexes | A row belongs to the first branch that it satisfies | A hash of primary keys, whose memory grows with the result |
| `ORDER BY priority DESC, id` | A backward scan finds each priority, and a forward scan reads it. Groups within one page are reversed in memory | Directions in the key format: only new indexes would gain, since the catalog never recorded them |
| The first rows of several parents | The sort tells its input how many rows it keeps, and each range ends there. The same rule, with ties, serves an index that has only the first sort keys | A merge of open cursors, whose memory grows with the number of parents |
| Grouped subqueries and nested joins | One mechanism: the right side is planned again with the join keys as arguments | Pulling subqueries up, which does not help with `GROUP BY` |

**Check.** `RandomQueryTest` runs each script against PostgreSQL with all rewrites, with a random half and with the other half, under random statistics.
It found an endless scan in mixed directions, under `IS NULL` on a primary-key column, which is fixed but in no prefix.
`TenantQueryTest` counts the reads of 18 spellings before and after the other tenants grow tenfold.

| Statement, in ms, with the setup of `docs/planning.md` | Before | After |
|---|--:|--:|
| `EXISTS` | 9,572 | 2.3 to 4.0 |
| `LEFT JOIN` with a filter | 4,728 | 1.4 to 3.0 |
| A join beside an index on `status` | 1,434 | 1.0 to 5.4 |
| `OR` of two indexes | 566 | 1.0 to 1.6 |
| `ORDER BY priority DESC, id` | 255 | 0.9 to 5.8 |
| `LIKE 'user424%'`, with a hashed index | 334 | 54 |
| A report over all tenants, by the join order and the lookup cache | 10,113 | 1,073 to 1,527 |

The machine was busier during the one pass before, when PostgreSQL's times were up to twice as long too.

**Not done.** A `LIKE` pattern that is a parameter, and a correlated `IN`, are not rewritten.
