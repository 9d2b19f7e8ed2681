# Privileges on single tables

**Problem.** [Roles](roles.md) could read all data or none. A reporting user of one table, and every dump with a `GRANT`, got 0A000.

| Decision | Alternative | Why |
|---|---|---|
| A role holds its grants | An access list on each table | A revocation changes one catalog object and no table, and a session finds all its grants in one lookup |
| A grant names its relation, and a rename changes it | The table's id | A rewrite gives a table a new id |
| A plan lists the grants that it needs, and each execution checks them | A check while binding | Cached plans are shared between roles |
| A constraint's error loses its detail unless the role may read the table | Keeping it | The detail has the values of a row that the role may not read |
| No owners, `PUBLIC`, column lists or default privileges | PostgreSQL's whole model | Every table has one owner. Each of the rest gives 0A000, so no script silently grants less or more than it says |

A member of `pg_read_all_data` or `pg_write_all_data` still passes by one flag test.
In an independent test, 62 attempts to read or write past a grant were all refused.
