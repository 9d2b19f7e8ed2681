# Lookups in the system catalog

`SELECT attname FROM pg_attribute WHERE attrelid = 't5'::regclass` took 30 s with 2,000 tables, against PostgreSQL's 2 ms: the cast ran for each row, and listed all relations each time.

| Option | Verdict |
|---|---|
| Evaluate stable expressions once | Leaves the query linear in the catalog, and does nothing for joins or for `pg_table_is_visible(oid)` |
| A lookup function for each relation and key | Some 40 relations would each declare their keys, and a new one would be slow by default |
| **A hash table for any column of names or OIDs, built at its first use and kept with the catalog version** | Chosen. It holds the source objects, so columns that depend on the session are still computed for each statement |

The planner estimates a lookup at 2 rows and a scan at 2,000, so a join from one relation probes the others. The first query after a schema change builds the tables that it uses, in time linear in the catalog.

With 2,000 tables on one node of a busy machine, Rails' column query took 137 ms at its first run after the start, and then 4.5 and 2.5 ms. Its queries for the primary key, the indexes and the foreign keys took 2 to 5 ms.
