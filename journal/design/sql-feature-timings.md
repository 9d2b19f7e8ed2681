# Arrays, JSON, enums, indexes, WITH, cursors and COPY beside PostgreSQL

## Method

One psql session, median latency in milliseconds, of 200 warm runs for a small input and of 3 to 15 otherwise. KinDB had three nodes with one event
loop and 1 GB each, and 16 partitions. PostgreSQL had one server, without replicas or parallel workers. Both shared a machine with unrelated
load, so a ratio below 2 means little. A small input is one row, or an 11-row tree. A large one is a table of 100,000 rows.

| Statement | Small: KinDB | PostgreSQL | Large: KinDB | PostgreSQL |
|---|---|---|---|---|
| Filter with `tags @> ARRAY[3]` | 0.13 | 0.05 | 65 | 28 |
| Filter with `->>` on `json` | 0.10 | 0.05 | 96 | 56 |
| `json_agg(json_build_object(...))` | 0.10 | 0.08 | 133 | 185 |
| `GROUP BY` an enum | 0.10 | 0.07 | 31 | 22 |
| Partial expression index: one lookup, and the build | 0.14 | 0.06 | 342 | 48 |
| `WITH RECURSIVE` down a tree | 0.35 | 0.18 | 537 | 161 |
| `WITH RECURSIVE`, counting to 100,000 | | | 346 | 66 |
| Filter on a `WITH` item, and on a grouped subquery (50,000 rows match) | 0.07 | 0.07 | 90 | 5 |
| Cursor, 1,000 rows for each `FETCH` | 0.11 | 0.08 | 192 | 100 |
| Binary `COPY TO` | 0.07 | 0.06 | 143 | 94 |
| Binary `COPY FROM` (50,000 rows) | 1.9 | 0.6 | 212 | 145 |
| `CREATE SCHEMA` | 6.4 | 0.4 | | |
| `CREATE DATABASE` | 5.1 | 23 | | |

## Findings

- **Array containment took 164 ms.** It built two streams and a hash set for each row, which was half of the profile. Arrays of up
  to eight elements are now searched linearly.
- **The grouped subquery is the largest remaining gap.** Its filter reaches the index, but KinDB has no index-only scan, and reads each
  matching row by key. The same holds for each level of the tree.
- **An iteration of `WITH RECURSIVE` costs 3.5 microseconds.** It opens the step's operators anew, and the profile is flat, mostly promises.
- **The index build and `CREATE SCHEMA`** pay for replication and for the rollout of catalog versions.

## Designs behind these figures

- A `WITH` item is inlined by planning the statement twice: the first pass counts references and effects. Counting on the syntax tree
  would repeat the planner's rules for scopes. A statement without `WITH` is planned once.
- A cursor streams like a suspended portal, so it holds one batch. That is why it cannot scroll.
