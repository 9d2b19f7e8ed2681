# Sequences

## Problem

Each node reserved blocks of values, whatever the sequence's `CACHE`. With 300 sequential inserts spread over three nodes, a
client that polled for `id > last` saw 116 rows. After an import, `setval` left the other nodes' blocks in use, so their
next inserts hit duplicate keys. Both work in PostgreSQL, and applications rely on them without knowing it.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Blocks of one value, with the existing compare-and-set | A read and a synced commit for each value, and all gateways conflict on one row |
| The leader increments the row in a log entry | No conflicts, but each batch waits for a sync before its insert does |
| The leader allocates from memory under a lease | One round trip less, but the order would depend on clocks |
| The leader allocates from memory, behind a stored counter, and confirms its leadership | Chosen |

The stored counter keeps values from repeating, and the confirmation keeps them in order: a deposed leader still holds
reserved values, all below those of its successor.

## Details that the first design missed

- **`setval` is not idempotent.** The router repeats requests, and a late copy would set the sequence back after values had
  been drawn. A generation in the counter makes it a compare-and-set. The loser of a race needs no retry, because it can be
  ordered just before the winner.
- **A fixed reserve leaves gaps at every move.** PostgreSQL skips 32 values after a crash, but leaders here also move for
  balance. The reserve is now the last second's use, and an idle sequence stores its exact counter.
- **Batching reorders a row's calls.** `SELECT nextval('s'), nextval('s')` over three rows would give (1, 4), (2, 5) and
  (3, 6). Rows that use one sequence twice are evaluated one at a time. All others share a request, 256 at a time.

The first fault test passed with the confirmation removed: by the time a client reached the old leader, it had stepped down.
A test that pauses the leader and queries it as it resumes does fail without it.

## Cost

Three nodes of 1 GB and pgbench shared eight cores of a busy 32-core machine (load 15 to 19), so the figures are noisy. Runs
alternated after one warm-up round. The table has an identity key and a text column.

| Workload | `CACHE 1` | `CACHE 65536` |
|---|---|---|
| Single inserts per second, 3 clients | 4,948; 5,218; 4,874 | 6,258; 6,256; 6,211 |
| Single inserts per second, 48 clients | 33,802; 35,304; 33,154 | 44,299; 42,105; 41,058 |
| `SELECT nextval` per second, 48 clients | 87,712; 83,626; 60,396 | 136,138; 133,741; 136,835 |
| COPY of 100,000 rows, ms | 529; 549; 389 | 374; 417; 265 |
| `INSERT ... SELECT` of 100,000 rows, ms | 673; 631; 537 | 488; 513; 399 |

Order costs about a fifth of the insert rate on loopback. Each call adds up to two network round trips, so the cost is
higher across zones, which was not measured. Tables that need no order can choose `CACHE n`.
