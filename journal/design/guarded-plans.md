# Plans for optional filters, and orders below groups and subqueries

`scripts/compare-plans` generates the statements of ORMs. Under 0.5.0, 396 of 4,000 (9.9%) read over ten times PostgreSQL's rows plus 100.
Half of those had an optional filter: `$1 IS NULL OR id = $1`, `id = coalesce($1, id)` or `1 = 0 OR ...`. Literals become parameters too, so folding constants alone fixes nothing.

## Options for optional filters

| Option | Verdict |
|---|---|
| Plan each execution with its values, as PostgreSQL's custom plans do | Each execution pays for planning, and a statement with literals for parsing too |
| One operator that switches between plans made in advance | With k filters there are 2^k plans, and search forms have five to ten. Each branch would need the same order |
| **A plan for each combination of outcomes, made at its first use** | Chosen. The bound statement is optimized again, without parsing or binding, and the last 16 plans are kept |

The generic plan collects the *guards*: immutable conditions on parameters alone that the planner has asked about. The same mechanism serves `LIKE $1`, whose guard is
"the pattern has a fixed prefix", and the `LIMIT $1` of an `EXISTS`. A guard that fails to evaluate stays in the plan, so its error arrives as before.

## Orders

The binder used to hand ORDER BY only to the tables of its own query block. `OrderRewriter` replaces that, and passes it through projections, filters, groups and `UNION ALL`.
A page of groups aggregates one run of equal rows at a time with the existing hash table, so there is no second implementation of aggregates.
It is not chosen for a whole table whose first key has few values: such a page has most rows, and an unordered scan reads them about 40 times faster.

## What failed

A LIMIT first cost a fraction of any input that streams. Then `EXISTS (... LIMIT 1)` over an unindexed filter looked cheap for each row, and kept its scans. A filter may reject everything, so only an unfiltered scan gets the fraction.

A model tester found two faults. All variants added their semi-join forms to one table of slots, so a statement with more combinations than cached plans grew from 5 to 50 ms in 2,250 executions; each now has a copy.
And a simplified `NOT (status = 'done')` no longer matched a partial index with that very predicate, which is now simplified too.

## Gains

| Change | Statements that read too much, of 3,000 |
|---|--:|
| 0.5.0 (of 4,000) | 9.9% |
| Guards, orders, semi-join forms | 4.5% |
| Keyset conditions with OR, `IS NULL` of a primary key, and a cost for an index's most common value | 3.3% |

Most of the rest is of two kinds. A foreign key's own index has no NULLs, so it serves neither `IS NULL` nor a whole-table `GROUP BY`. And PostgreSQL knows that one tenant has two thirds of the rows, and reads another index in the query's order, where a plan for all values cannot.
