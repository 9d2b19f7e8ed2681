# A stream sent a parent first in a large cascade, or across DDL

**Found by** a model's review of release 0.4.0, whose manual stated it. A subscriber that enforced NO ACTION stopped with 23503.

**Cause.** Above 48 MiB, `DeleteDelayer` sent rows without waiting for their cascade. `TransactionJoiner` stopped waiting above 32 MiB, at any DDL on its tables, and at a slot's creation. `DeleteDelayer` also retained the rows that it had released, until their cascade ended.

**Fix.** Each early release begins a [joined transaction](../design/stream-foreign-key-order.md#large-cascades-ddl-and-new-slots), which is kept on disk and continues across compatible DDL. Other DDL on the cascade's ancestors, and a slot's creation, wait for the cascade. The manual lists the cases that remain.

**Cost.** During such a cascade the slot sends nothing. The consumer's node needs a temporary file, and up to about 100 MB of heap. The DDL and the creation wait as long as the cascade runs.

**Tests.** `StreamOrderTest.rowsUnderANoActionKeyFollowTheirChildrenIfTheyExceedTheMemory`, and its tests whose names begin with `childrenPrecede`.
