# Partial and expression indexes

## Problem

Index entries are computed by gateways, by backfills and by cascade steps, in modules that cannot depend on `sql`. Every one of them
must compute the same entry for a row, under every catalog version. A committed cascade cannot fail (I9).

## Decisions

- **`Schema` receives a compiler,** which turns `IndexExpressions` into a `ComputedKey`. The alternative was a hidden stored column for
  each expression. It needs no evaluation below `sql`, but `CREATE INDEX` would rewrite the table, and a SET NULL step would still
  have to compute the column.
- **`IndexExpressions` carries its own columns.** A rename or a new enum label cannot change how an entry is computed.
- **DDL refuses an index that a SET NULL step could fail on** (`NulledIndexColumns`), whichever of the index and the foreign key comes
  second. Nulling a column can move a row into a UNIQUE partial index, or make an expression raise an error.
- **A partial index is neither a reverse index nor a referenced key,** because it lacks rows.
- **A query whose literals decide about an index is planned from its text.** The simple protocol normally replaces literals with
  parameters to share a plan, and a parameter implies no predicate. `Plan.prefersLiterals` marks those statements, so that the others
  keep the shared plan. Bound parameters get no such plan.
- **Floating-point powers and logarithms are refused,** since two JVMs may differ in the last digit.
