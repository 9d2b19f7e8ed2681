# The path of a statement through its gateway

## The problem

An unsafe experiment had taken Bind, Execute and Sync straight to the router, for four statement shapes, and saved 10% of the mix's CPU. It
ignored blocks, cancellation, admission and DDL. In a profile of the saturated mix, the protocol, the session, the executor, the transaction
layer, the router and their promises together had 21% of the samples outside the compiler. By my count, a read by key passed through about 25 callbacks after its response had arrived. Each is an
indirect call on objects that have left the cache, so the cost follows the number of steps, not that of instructions or allocated bytes.

The shares below are from one profile each, of three nodes with two loops on a loaded machine. None of these changes alone is large enough for a benchmark to resolve.

## A second path: designed, not built

The design was a first attempt for autocommit reads by key or index prefix, which falls back to the general path after any refusal. I estimated 6%.
While I wrote it, the general path gained four rules that it would have had to repeat: roles, statement statistics, enum parameters and a
portal's early snapshot. A fast path that misses such a rule is a wrong answer, so the general path was shortened instead. That keeps about a third of the estimate, for every statement.

## Changes

| Change | Share of the profile, before and after |
|---|---|
| A source of one batch needs no loop; an attempt chains its later steps only when its body has ended; a ready result is sent without waits; a read of one partition needs no join | The whole path: 21.1%, 19.4%. The second figure includes the new statement statistics |
| A client's message is copied to an array, and parsed there | 1.0%, 0.45% |
| Responses are built in an array, and copied to a socket buffer once | 1.7%, 1.6%: no gain. The cost was the buffer's allocation, not its checks |
| Each loop reuses two socket buffers | Allocation and release: 1.9%, 0.7%. A frame's encoding rose from 0.1% to 0.4% |

## What row locks, the budget and format versions cost

I had expected to find a regression of 7% against release 0.1.0. After the first change above, profiles of both differ by no more than 0.6% in any class, apart from a flush that fell into one of them.
Size estimates for the memory budget cost 0.3%, more readings of the clock 0.3% and statement statistics 0.2%; row locks cost about what intents did. The slower runs
probably came from the [warm-up](warm-up.md), which thread placement had lengthened.

## Templates

A simple-protocol statement shares a plan only if all its varying literals are replaced. The statement table showed a range of keys at a fifth of its prepared rate, because
the bounds of BETWEEN were not. Neither were decimals, the first number of a SELECT list, or anything in a statement with a comment, GROUP BY or DISTINCT. In the last two, only WHERE
clauses and row counts are now replaced, since a number elsewhere may be a position, or part of an expression that another must match.

## What is left

Sockets and polling are 20% of the profile, and the log's syncs 7%. No method of KinDB exceeds 1.3%. With a fixed number of connections, longer turns cannot be forced: each hop waits for a
turn, so the batch is the connections divided by the hops. Larger gains need fewer hops or fewer log entries, not cheaper code.
