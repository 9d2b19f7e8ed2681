# A stream sent a replaced key before its children

Seed 3001663, on seven to nine nodes, left a consumer's row without its parent until the cascade deleted it. The stored tables were right. A consumer that enforces its foreign keys would have stopped.

| | |
|---|---|
| Trigger | A block updates a referenced primary key, and deletes an ancestor of the row that references it. The deferred check exempts that row, since the block's cascade will delete it |
| Cause | The update removes the old key without a tombstone. `DeleteDelayer` pinned such a row only under a key that blocks *deletes*, but this one was `ON DELETE SET NULL`, and blocked the update |
| Fix | A row that a client's transaction removes without a tombstone is pinned until that transaction's cascade ends |
| Rejected | Pinning under every key that blocks updates. That is the default, so a giant cascade would delay all its inner rows, and reach the memory limit |
| Test | `StreamOrderTest.replacedKeyOutlastsTheReferenceThatItsCascadeExempts` |

The same block with a referenced UNIQUE key gives an UPDATE, which cannot be delayed. Such a commit [expands its cascades](deferred-unique-ignored-the-blocks-cascade.md).
