# Wrong results that 100,000 seeds did not find

## Problem

An audit by reading found five ways to lose rows or leave orphans, none of which needs a fault. The simulator had missed them because its
statements wrote by key: no subquery, no long scan, no query that ends early, no ON UPDATE action.

| Fault | Effect | Rule now |
|---|---|---|
| A retry across DDL kept its snapshot, and read a new index before its backfill | `DELETE 100` instead of `DELETE 1` | A snapshot is read under one catalog version |
| An expansion of a cascade outlived its query and a `ROLLBACK TO` | 80 of 200 tasks lost, with no delete committed | An expansion is atomic, whoever waits for it |
| `ON CONFLICT` matched a doomed row | 1 to 19 of 20 acknowledged upserts survived | It waits for the cascade, like a plain insert |
| A deferred check walked through a key that the block had changed | A permanent orphan | Only tombstones carry a cascade |
| `ON UPDATE CASCADE` copied values | `'abcd'` in a `char(2)` | It assigns them |

## Where the first fix was too narrow

**The snapshot.** The proposed patch replaced it when a finished body ran again. A read restart keeps the snapshot too, and can also meet a new
version. The condition is therefore the version of the previous attempt, whatever ended it.

**The expansion.** The proposal was to end a statement only after its expansion. A suspended portal has not ended, though, and its reads in flight
can start an expansion at any later time. So `CascadeExpander` excludes expansions during a statement's writes, keeps savepoints outside them, and undoes an
unfinished one at a rollback. A query that reaches its LIMIT does not wait.

**The upsert.** Walking the ancestors of every conflicting row would add a round trip for each level to every upsert that updates. If the
proposed row has the same CASCADE parents as the conflicting one, it is doomed whenever that one is, so both outcomes end with no row. Only other rows
are walked, and the usual upsert costs what it did. I counted these round trips and did not time them.

## ON UPDATE, checked against PostgreSQL 15

- I expected `2.5` to `2.500` to matter for CASCADE only. PostgreSQL compares representations for every action: SET NULL clears the reference, and RESTRICT refuses.
- A narrower column can round the new key to the old one. Our commit took that child for a concurrent insert and would have retried; it is now 23503.
- An exchange of keys on a cycle repeated its waves until the memory limit. A bound on waves would refuse long legitimate chains, and skipping rows
  that the statement has changed differs from PostgreSQL. An action that repeats the same change of a key now gives 23505, as PostgreSQL does for any exchange.

## Hopeless retries

A statement of a block retried for 30 s when the conflict was in an earlier statement's change. Instead of recognizing each such case, a block whose
conflict repeats reads the rows under its buffer, at the second, fourth and eighth conflict and so on, and fails at once if one has changed.

## Invalid statements, and aggregates of an enclosing query

About 350 statements, nearly all invalid, were run on both systems. 53 got another SQLSTATE than PostgreSQL's or 0A000, or were accepted. Two of those could give a
wrong result: `LIMIT a` in a subquery read the enclosing query's `a` instead of failing, and a set-returning call under `CASE` multiplied the rows whatever its condition.

An aggregate's level is known only after its arguments are bound, and binding them imports the outer columns as arguments of the subquery, which the outer
query's grouping would then refuse. A separate pass that only resolves names would have repeated the scoping rules. So the call is bound once on trial, the imports are
rolled back, and the enclosing clause binds it again.

Narrowing a sequence reads its counter before the change starts. A `nextval` between the two can still pass the new bound; later calls then give 2200H.
