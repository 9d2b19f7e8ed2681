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
- **An entry's size is checked before SET NULL can create it.** A step moved a row with a 9,000-byte title into `(title) WHERE user_id IS NULL`, and the table's
  dump then failed to restore. Refusing all such indexes would refuse a common one, and a step cannot fail. So writers, the backfill and a newly added key
  check the entry for every combination of cleared references: clearing all at once would miss `WHERE a IS NULL AND b IS NOT NULL`. That is 2^n evaluations, so
  an index may read the columns of 8 such keys. A key that replaces its twin normally appears in one version; here it passes through the states, so that writers check while rows are validated.
  The first version missed a rewrite, whose copy has no foreign keys while it is filled. It is now checked afterwards, under a shadow key.
- **A partial index is neither a reverse index nor a referenced key,** because it lacks rows.
- **A query whose literals decide about an index is planned from its text.** The simple protocol normally replaces literals with
  parameters to share a plan, and a parameter implies no predicate. `Plan.prefersLiterals` marks those statements, so that the others
  keep the shared plan. Bound parameters get no such plan.
- **Floating-point powers and logarithms are refused,** since two JVMs may differ in the last digit.
