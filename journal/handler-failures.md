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
pending mutation, as a refusal shows. Any other exception that a *write* handler throws before its first continuation still stops the node: it may have half changed the leader's state.
Reads change nothing, so both of their paths now fail only the request. Requests to the metadata group are still repeated after a handler's failure, until their
timeout, but the failure is logged.

I expected the stricter simulator to expose hidden exceptions at once. The existing tests showed none. `HandlerFailureTest` plants one on a leader,
before and after a wait, and the mutation `leader-exception` plants one for random seeds.
