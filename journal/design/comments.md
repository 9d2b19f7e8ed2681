# Stored comments

Release 0.5.0 skipped `COMMENT ON`, so an ORM that compares comments reported a pending migration for ever.

| Option | Result |
|---|---|
| A field in each of ten records | Every copy constructor must carry it, and a comment would change a table's definition, which makes open writers validate again |
| An object that names its target's id | A rewrite or `TRUNCATE` gives indexes and foreign keys new ids, in the rollout and not in the statement |
| **An object with its owner's OID and the member's name** | Chosen. Both survive a rewrite. One pass after each statement renames or removes the comments, so no `DROP` knows of them |

That pass matches members by their ids, which are stable while one statement is bound. A constraint that is dropped and added again under one name thus loses its comment, as in PostgreSQL.
The comparison with PostgreSQL found that `CREATE OR REPLACE TRIGGER` allocated a new id, and lost the comment. It now keeps the id.

Each comment outside a transaction block is one catalog version, like any other DDL statement.
