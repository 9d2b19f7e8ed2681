# The wire protocol

## Problem

Every request passes through this layer, within a budget of about 75 microseconds of CPU over three replicas. A node must
also hold 10,000 connections in 512 MB. No usable Java server library was found.

## Decisions

The alternatives below were rejected by reasoning, and were not built.

- **Connections run on the node's event loops.** A separate I/O pool would add two cross-thread wake-ups per request.
- **An Execute waits for the next message.** If that is Sync, the statement runs in autocommit mode, which needs no
  transaction buffer and can be retried. Running Execute on arrival, as PostgreSQL does, would make the mode depend on
  packet boundaries. No client can wait for its response without sending Sync or Flush.
- **Messages are decoded into records at once.** Parsing in place would save a few small allocations, but would pin pooled
  buffers while a statement runs. The decoder is also testable alone.
- **One output buffer, allocated on the first write and released by the flush.** Pipelined batches share one system call,
  and an idle connection holds no buffer.
- **An oversized message is skipped, not fatal.** The client gets 54000 and keeps its connection.

## Measured

12,000 connections to one node of a three-node cluster, opened one after another by a Python client in 5.5 s, each then
answered `SELECT 1`. The node's live heap grew from 57.7 MB to 86.0 MB: 2.4 kB a connection, session included (one run).
This layer's CPU time per request was not measured.

## What the fuzz test found

A failure while encoding RowDescription left half a message in the buffer, and the error followed it, which corrupts the
stream. Only DataRow had been guarded. The buffer now sends nothing beyond the last complete message, whatever its type.

## Sessions across nodes

A cancel request is a new connection, so a load balancer sends it to any node, and the first release dropped it there. Broadcasting it
would let one unauthenticated packet cause a thousand messages. The process id now holds the node id and a shard of the session's loop, so
the request is one call, and `pg_cancel_backend` and `pg_terminate_backend` use the same one. The table of sessions moved from a shared
map in this layer to each loop's SQL engine, where the simulator runs it.

## A snapshot at Bind

PostgreSQL takes a query's snapshot at Bind. Starting every query there would put all of them in a transaction block, and lose the
autocommit path. A client can see the difference only after a response or another statement, so a bound query is started just before
either of those, and one that is executed at once runs as before. A script of 37 raw exchanges, run against PostgreSQL 15 too, also
showed that the tag of a resumed `INSERT ... RETURNING` counts only the rows of that Execute.

Keeping outer portals after an error was not enough at first: an Execute that was refused with 25P02 cancelled its own portal on the way out.

## Clients that hold memory

One idle transaction with 27 MB of writes, or one client stalled inside a 30 MB message, made other clients fail with 40001 for ever.

| Option | Verdict |
|---|---|
| PostgreSQL's two idle timeouts, off by default | Added, but a default installation still starves |
| A default for `idle_in_transaction_session_timeout` | Ends interactive sessions, and migration tools that hold a lock on an idle connection |
| End a holder only when another client is refused | The gentlest, but the victim depends on other clients' timing, and each pool needs a list of its holders |
| A default of 60 s, only for a client that holds 1 MiB, a partial message or unread output | Chosen. Other connections have no timer at all |

After 70 s beside those same clients, the three statements that used to fail succeed in 0.05 to 0.11 s (one run, on a busy machine).
