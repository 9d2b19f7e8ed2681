# A logical plan

**Problem.** The binder built executable operators while it resolved names. A filter of an enclosing query therefore met a finished plan, and reached a derived table's indexes
only through a map from operators to callbacks that planned their FROM clause again. A WITH item was optimized twice, once only to learn that it could be inlined.
Semi-joins, views and a cost model all need to rewrite a query before any access path is chosen.

**Decision.** `sql.bind` yields one sealed `LogicalPlan`, `sql.logical` rewrites it, and `sql.optimize` chooses its operators. A test keeps the first and the last apart.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Joins | One `JoinBlock` for a FROM clause and its conjuncts | Binary join nodes. All items of a block share one row layout, and the join search would first have to flatten them again |
| Subqueries in expressions | A slot holds the index of a subplan, as in PostgreSQL | A second, logical kind of slot. Every analysis of slots would exist twice, or one kind would have an evaluation that throws |
| Sorts that an index makes needless | The binder always adds the sort, and marks it if its block could deliver that order | Deriving orders from operators: more general, but it changes plans, and this step had to keep them |
| A block over one derived table | Merged during binding | Leaving it to the optimizer. `EXISTS` drops an unneeded select list while it binds, and would then evaluate, and fail on, expressions that PostgreSQL skips |

**Check.** A temporary hook printed the EXPLAIN output of every statement that the SQL scripts, the random queries and the tests of portals and row locks plan, before and after.
Of 5,173 distinct results, 5,169 were equal. The other four take `min` or `max` over `SELECT *` of a table, and now read one index entry: the aggregate meets the merged block.
I had expected no difference at all. Planning time was not measured; cached plans do not pay it.

**Left for the cost-based planner.** Rewrites enumerate the nodes that they pass, and there is no generic traversal yet, because no rewrite needs one. A subquery's effects and
semi-join keys are still collected during binding.
