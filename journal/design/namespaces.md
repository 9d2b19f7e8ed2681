# Databases and schemas

## Problem

The test runners of Django, Rails and Prisma create a database, and migration tools keep their tables in a schema.

## Decisions

The alternatives were rejected by reasoning, and were not built.

- **Both are namespaces of the one catalog.** A table or sequence has a `NamespaceKey`, and everything below `sql` keeps using ids. A
  catalog for each database would isolate DDL too, but versions, fences and rollout would all gain a dimension.
- **The namespace is a component, not a prefix of the name.** A prefix would have left the comparisons of names in the lower modules
  unchanged, but would appear in every error message.
- **The default namespace is stored as null, and `public` exists without an entry.** Existing catalogs need no conversion.
- **A session sees `Catalog.selectDatabase`,** computed once for each version. No system relation has to filter by database.
- **A cached statement has a plan for each `NameScope`,** up to eight besides the default one. With the scope in the cache key, a
  prepared statement would keep the tables of its old `search_path`.
- **An unqualified sequence in a stored default is in `public`,** whatever the path of the session that inserts.
- **`DROP DATABASE` polls the sessions of all nodes, and takes no lock.** A session that connects during the drop finds no tables, and
  cannot create any.
