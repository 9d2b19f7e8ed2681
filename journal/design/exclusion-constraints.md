# Exclusion constraints with `=`

One tried application declares `EXCLUDE (name WITH =) WHERE (active)`, which is how PostgreSQL spells a partial unique constraint that can be deferred.

With only `=`, two rows conflict exactly if they would in a unique index, NULL included. So the constraint is an index of the kind `UNIQUE`, with one more field that names its access method.
The commit, the backfill, rewrites, undo and the order of streams have no branch for it.

| Rejected | Reason |
|---|---|
| A translation to `CREATE UNIQUE INDEX` in the parser | It gives 23505, on which the application showed the wrong message, and a dump would differ from the source |
| A new `Index.Kind` | Each test of `UNIQUE` in the transaction and rollout code would need a second case, and a missed one would admit duplicates |

What differs is what statements see: 23P01, the catalog's rows, no inference by `ON CONFLICT`, no `DO UPDATE`, and no foreign key to it.
The comparison with PostgreSQL showed one more: dropping a column that only the predicate reads needs `CASCADE`.

Other operators, such as `&&` on ranges, give 0A000. They would need a search of all overlapping entries at the commit.
