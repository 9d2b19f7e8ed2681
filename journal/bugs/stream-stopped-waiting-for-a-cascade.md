# A stream stopped waiting for a cascade, and sent a row before its children

**Found by** a model's review. The manual stated it.

**How it showed.** A subscriber that enforced NO ACTION stopped with 23503, if a wait for a cascade exceeded about 600,000 sorted changes, spanned writes on both sides of a rename, rewrite or TRUNCATE, or met a slot's creation.

**Cause.** `TransactionJoiner` sent what it had at each of those. Also, once a cascade's root was released, its later rows under a NO ACTION key were not sorted behind their children.

**Fix.** [Only the log ends a wait](../design/stream-waits-without-limits.md). What then fits no schema of a subscriber gives 0A000.

**Cost.** A second temporary file. A table's copy can get 40001 at its start, and decodes the backlog of the slots in use. The 0A000 also stops a consumer that checks no key, until it connects with `kindb.stream_order=commit`.

**Tests.** `JoinedTransactionTest`, and `StreamOrderTest.childrenPrecedeAReusedKeyAcrossTheRenameOfAnUnrelatedTable`.
