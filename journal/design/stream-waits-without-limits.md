# A stream's wait for a cascade has no limit

**Problem.** [The first joined transactions](stream-foreign-key-order.md#large-cascades-ddl-and-new-slots) ended early at a memory limit, at some DDL and at a slot's creation. Each of those sent a row before its children, silently.

**Rule.** Only the log ends a wait. Transactions are joined from a row's early release to the last one that removes a reference to it. What then fits no schema of a subscriber is an error.

The rejected options were reasoned about, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The size of the sort | The same algorithm on lists in a temporary file | A limit that follows the node's memory, with 54000: at about 100 bytes for each change, a node of 1 GB would refuse a workspace of a few million rows |
| Which transactions are joined | Only those that a reference links. The others wait, and are sent as they are | All until no tombstone is left, as before. Tombstones outlast their cascade by 200 ms, so steady traffic would extend one wait forever, now that no limit ends it |
| A rename between two writes | The last names for both. The subscriber stops once, at the new name, as it does with PostgreSQL | Two commits: a client can write a doomed row after the rename, which the first commit would need. Both names: no subscriber has both. DDL that waits for all cascades: it misses those that begin meanwhile, unless it blocks every delete |
| A table that is written only before its rename | Its old names, so a subscriber must split a migration that renames two tables | The names at the range's end for all tables: if a later migration exchanges two names, a subscriber that has not run it would silently write the wrong table. Finding the right version needs every catalog of the range in memory |
| A rewrite that converts values | 0A000 | Both types: after `USING price / 100.0` the subscriber converts its column, and would silently take the earlier cents for dollars |
| A way past that error | The consumer connects with the existing `kindb.stream_order=commit` | Invalidating the slot, which costs a new copy |
| A slot's creation | The stream ignores it. Only a table's copy depends on where its snapshot is, so its creation decodes the other slots' logs, and fails with 40001 within a range | An error in the main slot: it would be permanent, while a subscriber repeats a copy by itself |

**What the check of a copy can miss.** It skips an idle slot that is not the most advanced one, since an abandoned slot can have a backlog of hours. That matters only if the subscriber's main slot disconnects just as the copy begins, and the most advanced slot was created during the same cascade, or has been dropped or lost.

**A wrong guess.** I expected the reuse of a deleted row's UNIQUE value to be the usual cause of a join. That write waits for the row's tombstone. Only a delayed row without one, such as the parent of a cascade's root, can be reused.

**A bug of the first version.** It took the end of a tombstone for a change from before the upgrade, so any other cascade's end also ended a wait. 100 simulator seeds and 5,100 compared cases missed that. A subscriber that enforced its keys found it, under two clients that deleted and reused keys (`JoinedTransactionTest.waitOutlastsTheEndOfAnotherCascade`).

## On real processes

One node of 1 GB and a PostgreSQL 15 subscriber that enforced all keys as NO ACTION shared three CPUs. Each figure is from one run.

| Case | Before | Now |
|---|---|---|
| During a cascade of 28,000 rows: a new key of the root's parent, and writes on both sides of a rename, a TRUNCATE and a rewrite | Stopped with 23503 | Stopped at the new name, and was equal after its own rename |
| A cascade of 2,000,000 rows under a NO ACTION key, whose children it reaches last | Not run | Equal, 38 s after the cascade of 69 s |
