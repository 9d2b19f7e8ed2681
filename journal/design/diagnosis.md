# Showing an operator what is slow

**Problem.** The status page said "Healthy" while eight statements waited 45 s for a lock, and while every statement failed. It knew only finished statements and the state of replicas.

| Decision | Alternative | Why |
|---|---|---|
| Statistics stay on each event loop, and are summed on request | A replicated table | No write, lock or message for a statement, and they work during an outage. They end with the process |
| A query is its masked text, computed once for each cached statement | A hash of the syntax tree, as in PostgreSQL | The text is needed anyway, and exists for a statement that does not parse. Queries that differ in case or after 1,024 characters are grouped wrongly |
| Failed calls count, also those of a Parse | Only successes, as in PostgreSQL | A missing column fails at Parse, so the failing statement would never be named |
| Eviction keeps the half with the most total time, and of the rest the most recent time | Total time alone | On an old node, a new heavy query would be evicted before it caught up |
| Each node copies its successor's latency history every 5 s | A cache in the node that serves the page | Operators open the page after the failure. Copying all histories would cost N² calls. Two neighbours that die together still lose one history |
| `pg_monitor` is a new privilege | Masking for `pg_read_all_stats` | That role is documented to see queries. A view of cluster state is closed to monitors unless it declares otherwise, so a new view cannot leak by omission |
| HTTP checks a role in the local catalog | Confirming the catalog, as a login does | Metrics must work when no partition has a leader. A node that is cut off accepts a revoked monitor until it reconnects |
| A connection limit counts earlier timestamps on all loops | A limit for each node; or counting all sessions after registering | The first allows 48 times the number. With the second, a pool's simultaneous logins all refuse each other. Of 12 concurrent logins on three nodes, exactly 4 pass a limit of 4 |
| Sizes come from the planner's sampler | RocksDB's approximate sizes | No new request, and it includes rows that are not flushed. RocksDB counts whole blocks, and a small table has less than one in each partition. The price is a sampling error, and no compression |

## A blind test

Five nodes with TLS and a password had four faults at once. A reader who had not injected them saw only two screenshots from Chromium.

| Fault | Result |
|---|---|
| An idle transaction blocked three statements | Named at once, with its role and statement |
| A node was stopped for 85% of the time | Named at once |
| An insert always violated a foreign key | Named, but the page gives only the SQLSTATE. At 2% of all statements it was not in the banner |
| An update of one hot row | Named, but inferred: its 90 calls a second matched the rate of the hottest partition. Nothing links a partition to a table or statement |

The page now labels the holder's role and application, says how to end it, and highlights a hot partition.

The statistics had 0.6% of 63,383 CPU samples of three nodes under the saturated mix.
