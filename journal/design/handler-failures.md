# A handler's exception is not a network fault

## Problem

A failed promise of a request handler became a string, then an `UnreachableException`, and the router answered that by searching for a leader. So a
`NullPointerException` in a continuation on a leader was retried until the deadline, reached the client as 40001, was logged nowhere, and failed no
seed. A review found this by reading.

## Options

| Option | Why or why not |
|---|---|
| Stop the node, as for an exception that escapes a task | One bad read would stop each leader in turn |
| Report inside `Promise`, whenever a transformation throws | Needs no call at any site, but needs a global or thread-local hook, since a promise has no loop. It would also report exceptions that a later step converts on purpose |
| Report at the handler's boundary and wherever a failure is discarded (chosen) | Explicit, and the simulator's loop can fail the seed |

`ExpectedFailure` marks the four exceptions that correct code passes through promises. Anything else is a defect. The messenger reports it where it happened,
and the caller gets a `HandlerException`, which the router does not retry. `Promise.reportDefect` precedes each callback that discards the failure of local code.
A callback that discards the failure of a bare call needs none, since the destination has reported it.

The log shows a repeating defect once in 10 s for each loop, because cascade steps and recoveries retry for ever.

An exception in the evaluation of a commit, which decodes rows and computes patches, is a no vote, and the client gets XX000. An evaluation changes only its own
pending mutation, as a refusal shows. Reads change nothing, so both of their paths fail only the request.

I expected the stricter simulator to expose hidden exceptions at once. The existing tests showed none. `HandlerFailureTest` plants one on a leader,
before and after a wait, and the mutation `leader-exception` plants one for random seeds.

## Write handlers

At first any other exception of a write handler stopped the node, since it may have half changed the leader's state. The gateway then repeated the request at each successor.

| Option | Why or why not |
|---|---|
| Fail the request and continue | A lock, an attempt or a pending write can stay behind for ever |
| Catch every exception at the event loop | It unwinds through shared loops, such as a frame's messages or the scheduler's slice, and the damaged owner is unknown |
| End the leadership and begin another (chosen) | A handler changes replicated state only by proposing effects, and everything else belongs to one period of leadership. A failed leadership transfer already takes this path |

Each leadership gets a `GuardedLoop`, so a task or timer that a handler starts is covered without a call at its site. The replica appends an empty entry,
and creates the next leader when that is applied, 100 ms later at the earliest. Row locks are lost, as in a failover.

A level of the cascade driver serves tombstones of several partitions, so its exception discards the level and restarts each of their leaderships.

The metadata leader restarts in the same way, but after 5 s. Its job is durable, so each leader would meet the same defect, and an immediate restart would also
starve the membership duties and the request that cancels the job. A statement's metadata request is no longer repeated after a handler's failure; a background duty's is, after a second.

What still stops a node is an exception while a log entry is applied, in Raft or in the storage, a violated invariant of shared state, an `Error` such as a stack overflow,
and an exception in a plain task of the gateway, outside any statement's promises. An invariant of one statement's own state fails only that statement.

The stress test then logged a defect that no seed could find. A retry sorted its writes again, in place, while a leader on another thread of the same node still
evaluated the aborted attempt. The writes are now sorted once.
