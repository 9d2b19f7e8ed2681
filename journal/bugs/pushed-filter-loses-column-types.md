# A filter on a sorted, locking subquery lost its columns' types

**Found by** an independent model tester of the planner.

**Symptom.** `DELETE ... USING (SELECT * FROM jobs ORDER BY lower(name) FOR UPDATE) s WHERE ... s.state <> 'keep'` compared a `char(8)` with its
padding, and emptied the table. `jsonb` was compared as text, and arrays gave XX000.

**Cause.** A projection that only copies a row gives its columns the type `any`. `DerivedTableRewriter` substituted those into the filter.

**Fix.** The substitution changes a column's index, and keeps the type with which the filter was bound. That covers all three such projections.

**Test.** `rewrite_preconditions.test`.
