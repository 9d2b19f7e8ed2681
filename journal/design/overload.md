# Refusing statements under overload

## Problem

Nothing limited the statements that a node ran at once. With 10,000 busy connections, every hop between loops would wait behind
thousands of messages, and a cascade or a commit makes many hops. No client would ever be told to back off.

## Options

| Option | Verdict |
|---|---|
| Start only a few statements in each turn | Not built. It throttles only the loop that is itself the bottleneck, and so punishes that loop's own clients |
| A limit on running statements | Not built. Statements that wait for a lock, a cascade or an election would fill it |
| The same, but a statement stops counting after 100 to 200 ms | Chosen. A loop always admits at least 1,280 statements a second |
| Refuse in the wire protocol, before the statement is bound | Cheaper, but it would refuse `SET` and `BEGIN`, and so break the set-up of connections |
| Refuse whatever has waited for 50 ms | Fails a burst, such as 10,000 new connections with one query each, that would have drained |

The limit is 256 for each loop, three times what a loop has in flight when 1,024 connections saturate 12 loops. A statement is refused
after 50 ms, but only once the queue has not been empty for 5 s. The three constants were reasoned, not tuned.

## Result

`first-release-performance.md` has the run. At an offered 102,000 requests/s on 9,000 connections, the cluster served 84,900, which is more
than the 77,100 of 1,024 connections; its turns were longer, and its JIT was warmer. I had expected the whole excess to be refused. Only
54,884 attempts were, against 497,000 requests that the generator never sent: a client with a fixed pool queues its own excess. The same
load was not run without the limit, so its gain is not measured.
