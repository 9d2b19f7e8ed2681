# A deferred UNIQUE check ignored its block's own cascade

A block duplicated a deferred UNIQUE key, and then deleted an ancestor of one of the two rows. PostgreSQL commits. KinDB gave 23505, because the delete was still a tombstone in the buffer
and the check read the descendant. Any later read of that table had expanded the cascade, and so hid the bug. No release had it, and it lost no data.

`COMMIT` and `SET CONSTRAINTS ... IMMEDIATE` now expand the block's cascades first, if one reaches a table in which the block has taken a deferrable key.

| Alternative | Why not |
|---|---|
| Expand whenever such a table is written | An update of another column would limit a giant delete in the same block to the size of a transaction |
| Expand after a duplicate is met, and commit again | A failed commit has no state from which to continue |

`deferrable_unique.test` has the cases. The differential tester draws these keys, but in 8,000 cases did not meet this one.

## The same cause in a stream

Seed 4105501 of the backup scenario inserted a row with a dangling deferred reference, and then deleted its ancestor. The commit stored the row and left it to the cascade, which is right for the tables,
but the stream had to send a child without its parent. An update of a referenced UNIQUE key, whose children such a cascade removes, was a documented exception of the same kind.

A commit whose check passes only because of its own cascade now repeats once, with that cascade expanded. Expanding before every commit with a deferrable key was simpler, but Django declares all its keys so,
and would have lost its giant deletes. The price is that these two kinds of block are limited to the size of a transaction.
