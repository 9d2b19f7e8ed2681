# What an operator can see

## The problem

No metric covered latency or errors, no view listed sessions, and the status page stayed green while its own node hung, because its request had no timeout.

## Sessions

`pg_stat_activity` asks every event loop of every node when it is scanned; nothing is gossiped. A statement pays for two monotonic clock reads and one array increment.
Lock waits reuse `pg_blocking_pids`, for active sessions only. One message for each loop keeps an answer far below the message limit at 16,384 connections.

## Latencies

HdrHistogram was the obvious choice, but Prometheus needs fixed buckets, and the page needs to add the histograms of up to 2,000 loops for each of 60 intervals. 21 doubling buckets serve both,
in about 1.5 kB for each loop. The price is a percentile that is only right within a factor of two. The history lives on the nodes, so the page shows five minutes as soon as it opens.

## The slow-statement log

It is on by default, so it must not copy users' data into log files: the tokenizer replaces each constant and drops comments. During a stall every statement is slow, hence the limit of lines a second.

## The constraint graph

The handwritten layout put tables in columns by depth, and at 40 tables its lines ran behind boxes. Of the libraries, dagre and ELK's JavaScript port would run in the browser, which would spare the node,
but the build takes its dependencies from Maven, where only a dagre of 2018 was available. ELK's Java original routes lines orthogonally around the boxes. It runs on the HTTP thread, once for each catalog version,
for at most 1,000 elements. Its first run drew nothing: ELK uses a library that it does not declare, and the JDK's HTTP server logs a handler's exception only at its trace level. The handler now logs exceptions itself.
The browser test checks the geometry: no cut name, no overlap, no line through a box.

## One node number

A local cluster numbers its processes from 0, by port, and the cluster assigns ids from 1, with a new one after a lost disk. They cannot be made equal. Every message and view now gives the id, and the index remains only as a way to select a process.

## Checking a dump before it is loaded

Parsing the statements locally would miss those that only the binder refuses. Since DDL is transactional, `kindb restore` runs the dump's definitions in a block, with a savepoint each, and rolls it back.
The same pass finds a truncated file before any row is written.

## Timings

Median milliseconds through psycopg, on three KinDB nodes with 16 partitions and on one PostgreSQL 15 server without standbys. One run, on a machine at a load average of 44.

| Statement | KinDB | PostgreSQL |
|---|--:|--:|
| `SELECT * FROM pg_stat_activity`, one session | 1.86 | 0.11 |
| The same, 501 sessions | 5.04 | 1.92 |
| `EXPLAIN ANALYZE` of a read by key | 0.52 | 0.08 |
| `EXPLAIN ANALYZE` of an aggregate over 100,000 rows | 17.4 | 24.4 |
| `CREATE USER` | 10.6 | 8.3 |
| A read by key as a role; as an administrator | 0.13; 0.11 | 0.06; 0.06 |

The first row is the worst ratio. It is two serial calls to every node, which an operator does not notice, so I left it.
