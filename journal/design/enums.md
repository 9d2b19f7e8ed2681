# Enums

## Problem

Partitions encode rows and keys without the SQL layer, and nodes run under two adjacent catalog versions. `ADD VALUE ... BEFORE` and
`RENAME VALUE` must rewrite no row, and an index on an enum must keep the order of the labels.

## Decisions

- **A row stores the label's position, a `long` that never changes.** Labels start 2^44 apart, and a new one takes the midpoint of its
  neighbors. Keys and comparisons then need no catalog. The cost is a limit: 44 successive insertions into one gap.
  Stored labels would sort wrongly and make a rename a rewrite. Stored OIDs, as in PostgreSQL, would need the catalog to order keys.
  A decimal position has no limit, but costs an allocation for each value.
- **A column holds a copy of its enum.** Whatever has a `Column` can format a value or bind a `CHECK` without a catalog, and a changed
  label is a changed table, which plans and transactions already notice. The cost is that a stored expression can name only the
  enums of its own columns.
- **A new label is pending for one version.** It can be read but not named, so no node meets a position that it cannot format.
- **`SqlType` is a class, with the enum `TypeKind` for switches.** Enums and row values make the set of types open.

## What testing found

Enum parameters are converted when the plan is known, since the labels depend on the catalog version. Batched inserts took another
path and skipped that step. Both now go through `PreparedStatement.resolvePlan`.
