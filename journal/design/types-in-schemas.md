# Enums and domains in any schema

Two of the tried programs create their enums in a schema of their own. Release 0.5.0 had all types in `public`, and found them under any path.

Defaults, checks, indexes and views are stored as text, and are bound again by nodes that have no session. So the text must not depend on a path.

| Option | Result |
|---|---|
| Store the schema of every type, also `public` | Needs a conversion of all stored text, and changes what `pg_get_constraintdef` gives, which ORMs compare |
| Store the creator's path with each text | A later type of the same name in an earlier schema would change the meaning |
| **Stored text omits only `public`** | Chosen. Old text is already in this form. A statement's names pass `UserTypes.qualifyName` once, and all binders below it need no path |

`CREATE TABLE ... LIKE` feeds stored text back in as a statement, so it writes `public` out first. Without that, a copy under the path `a, public` would get `a.state` for `state`.

A path without `public` no longer finds its types. A fallback to `public` was rejected: a migration for a tenant's schema tests `to_regtype('state') IS NULL` before it creates its own type.

The first version missed a trigger's `WHEN`, which runs as a `SELECT` under the writer's path: a path without `public` failed every write with 42704. It now takes the same step as `LIKE`.
