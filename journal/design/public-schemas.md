# Public schemas

Each schema was built on PostgreSQL 15 from its repository's migrations or dump, written with `pg_dump -s -O -x`, and sent to one node with psql. No application was run.
Partitioning, row security, materialized views and exclusion constraints are out of scope. Of 21 schemas, 13 load apart from those. The last eight were added because the first 13 gave fewer than 12.

| Result | Schemas |
|---|---|
| No error | Documenso, Hoppscotch, Kanboard, Kaneo, Papermark, Peppermint, Restyaboard, Taskcafe, Umami |
| Only what is out of scope | AppFlowy (54 of its statements had failed on PostgreSQL), Kan, Listmonk, Planka |

| Schema | What else fails |
|---|---|
| Lago | One `SET NULL` on a column of a `CHECK` |
| Linkwarden | An ICU collation |
| Rallly | `citext`, hash indexes |
| OpenStreetMap | GiST indexes, `NORMALIZE` |
| Fider | A stored function in a generated column, which selects other text search languages |
| Worklenz | `anyelement`, statement triggers, `SET DEFAULT` |
| Lemmy | `ltree`, stored functions in indexes, transition tables, `record` parameters, `CYCLE` |
| Pagila, of which only half loads on PostgreSQL 15 | `CREATE AGGREGATE` |

Each DDL statement takes time in proportion to the catalog of all databases. With 13 schemas of about 750 tables loading at once on two busy CPUs, the last had not finished after 300 s.
