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
