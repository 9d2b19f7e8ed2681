# Batch statements that waited for a lock ended a node

**Found by** an independent model tester (clients and connectors).

**Symptom.** 300 updates of 31 kB behind `LOCK TABLE` halted a 512 MB node with status 3, and 400 a 1 GB node.

**Cause.** A message below 32 kB reserved nothing, but heap histograms showed 1.3 to 2 MB of syntax tree and plan for each.

**Fix.** A statement above 8 kB whose tree is not cached reserves 240 bytes a word in `syntax_trees` while it runs. Without room it waits, and retains only its text.

**Failed attempts.** The cache's estimate of 96 bytes a word still exhausted the heap. A timeout of 10 s gave 40001 to statements behind a longer lock.
The share of `client_input` would admit only 58 of them, where 150 had succeeded.
A tester of the fix found two more faults. One literal of 2 MB with commas took the whole share, so a statement now reserves at most 1/48 of it. And the attempt to
skip the words of literals let an apostrophe in a comment hide the rest of a statement, so all words now count.

**Cost.** While 48 or more long statements run on a 512 MB node, also ones that are mostly text, others above 8 kB wait, also for unrelated tables. An application that holds the lock until such a statement
has ended on another connection needs a `statement_timeout` or `lock_timeout` there.

**Open in 0.3.0.** A session that may hold locks must not wait, since the holders of the memory may wait for it, and a refusal would fail work that fits. So it exceeds the share, as does one with
a `lock_timeout`. A cached tree, of a named or shorter statement, is not counted once it is evicted during its run.
The next tester found the price of both corrections: the cap undercounts statements of 400 kB (`reservesALargeTreeInFull`), and text fills the share (`wordsOfALiteralReserveNoTree`).
Resizing the reservation to the parser's token count, without a cap, was not tried.

**Tests.** `SyntaxTreeMemoryTest`. Those two and `laterStatementOfABlockStaysWithinTheShare` are expected to fail.

**Resolved after 0.3.0.** A tree now counts in full, by the parser's token count, and is refused instead of waiting. See [memory accounts](../design/memory-accounts.md).
