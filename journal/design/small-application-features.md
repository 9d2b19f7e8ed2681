# The small features that stopped applications

Real applications, pools and migration tools were run against 0.5.0, and these features stopped them. Each reuses a mechanism that exists.

| Feature | Design | Rejected |
|---|---|---|
| `ALTER SEQUENCE ... RESTART` | The sequence gets a new id, as under `TRUNCATE ... RESTART IDENTITY`, which voids every node's block and rolls back with its transaction. The catalog holds the first value | A `setval` at the commit: it cannot be rolled back, and other nodes keep their blocks |
| A new `INCREMENT` | Only with `RESTART` | In place: a node's block was reserved with the old increment, so its values could overlap the next block |
| `CREATE TABLE ... LIKE` | Constraints and indexes are parsed from the text that a dump has | A second copier for each kind of object, which would miss the next attribute |
| Named arguments | A syntax node that the overload resolution maps to parameters | Reordering in the parser, which has no catalog |
| `bit` | A type for expressions only, as the string of its digits | A stored type. Every use that was seen converts a hash to an integer |
| Client encodings | Single-byte ones, whose every byte is compared with PostgreSQL's table. A statement's text is decoded when it runs, since an earlier message of a pipeline can change the encoding | Multibyte ones: their tables have not been compared with PostgreSQL's, and a COPY chunk can end inside a character |
| Advisory locks of one database | The key names its database from cluster version 7, and keeps its bucket. A key without one conflicts with all, so a lock that is held across the upgrade still excludes | Hashing the database into the key: old and new holders would miss each other |
| `UNLISTEN` | It succeeds, since no session listens. asyncpg's pool sends it at every release | |
| `hstore`, `pgcrypto` | Their missing objects give 0A000 only after the lookup has failed | Reserving the names, which would break users' own `digest` |

The import tests the source's order by comparing two words, since the locale's name does not tell it for ICU and built-in providers. It warns and does not refuse: such imports work today.
