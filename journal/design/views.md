# Views, generated columns and domains

**Problem.** Of 16 real schemas, six had views, three generated columns and two domains. The catalog stores expressions as SQL text,
and a rewrite gives a table a new id, so PostgreSQL's trees with OIDs were not available.

## Views

| Option | Why not |
|---|---|
| Store the text as written | `SELECT *` grows with `ADD COLUMN`, a new column captures an unqualified name, and the search path changes the meaning |
| Store it with each table's columns as they were | Binding is exact and renames are free. But a dump needs valid SQL, and would wrap every changed table in a subquery, which loses `GROUP BY` on its primary key |
| Store the syntax tree | Every node would become a released format |
| **Normalized text** | Chosen |

The ordinary binder records, by the identity of syntax nodes, what each name resolved to (`ResolvedNames`). `QueryNormalizer` then prints the query with
expanded stars, qualified relations, unique aliases and qualified columns, and collects the dependencies by name. There is no second name resolution to keep in step.

One rule replaces the special cases: after each DDL statement, each view that reads a changed object is bound under the old catalog and printed with the new names.
The result must normalize to itself under the new catalog, or the statement gets 0A000. That covers a renamed `USING` column, a renamed enum label, a dropped
primary key under `GROUP BY`, a cycle and any defect of the printer, without code for any of them.

The parser bounds the depth of one text, so nested views could have overflowed the stack, and views that each read another twice take exponential time. Both have a limit.

## Generated columns

The expression compiles through the compiler of index expressions, so the layers below SQL can evaluate it: `ON UPDATE CASCADE` and the import both write rows without a plan.
A write computes each generated column that is NULL, and an `UPDATE` sets it to NULL only if it assigns an input. So an unrelated update keeps its one-message path, and does not parse a document again.

A SET NULL step could evaluate an expression that provably cannot fail. None of the 13 schemas tried has a generated column over such a reference, so the definition is refused, as it is for a `CHECK`.

## Domains

| Option | Why not |
|---|---|
| A type of its own in expressions | Every overload and cast would have to see through it. Clients get the base type in a row description anyway |
| Hidden `CHECK`s on each table | Validation comes free, but they must be hidden from every catalog, and an update of another column would test them |
| **A copy in the column, tested on assignment** | Chosen. A stricter domain is validated by the existing rewrite, which is slower than a scan, but rare |

The first draft tested a column that was being dropped, whose NULL would have failed every insert under a `NOT NULL` domain for the length of the rollout.
