# What the simulator's clients write

## Problem

An audit found seven serious faults after 100,000 seeds had passed. None needed a crash. The generator wrote only statements
by key, on single-column keys without ON UPDATE actions, and the model excused two of the faults: it let ON CONFLICT match a
doomed row, and forgot a cascade's rows as soon as any other delete ran. The storage caches lay inside the RocksDB session, so no
seed entered them.

## Options for the oracle

| Option | Verdict |
|---|---|
| Extend the linearizability model to every feature | Taken only for upserts, abandoned queries and complete acknowledgements. Shared columns and deferred keys would need a second implementation of SQL's constraint rules, and its search grows with each freedom of doomed rows |
| Replay the committed writes on a model with atomic cascades, as the audit's fuzzer did | Taken for arbitrary schemas. It needs no search, but it cannot see a gateway that writes the wrong rows |
| One writer for each range of rows, so that every result is known | Taken for subqueries and long scans, where the adversary is DDL and not another writer |

The fuzzer's replay learned outcomes from responses, which a crash loses. Polling the replicas for outcomes would race with their
expiry. So a partition host now reports each applied effect to a listener, which is empty in a real node. The replay is also stricter than the fuzzer's: a new
reference without a parent needs a doomed parent, every scan is compared with the rows' lifetimes, and each write stores a tag that must, or
must not, appear in a commit. It gives a row below a doomed parent the action of the cascade's own catalog version, which was the fuzzer's one false alarm.

## Reaching the faults

Each fix was reverted in turn. The first generator that could express all seven missed two of them, and row locks made two others rarer.

| Reverted fix | First version | Change | Then |
|---|---|---|---|
| SET NULL on an oversized row | Survived 250 seeds | A schema change lasts about 30 ms, so up to three extra clients write its table and delete its parents at that moment | Seed 97 of `RACES` with only the constraint workload |
| A complete acknowledgement covers overlapping cascades | Survived 250 seeds | A second client deletes a doomed project, as soon as it sees that the tenant is gone | Seed 49 |
| The orphan under a deferrable key | Not measured; the fuzzer needed about 15,000 seeds for each find | A block's statements follow references from one row to the next | Seed 74 of `RACES` with only the constraint workload |
| The same, once row locks excluded its variant with two clients | Survived 1,500 seeds | 15% of the blocks change a row's key and then delete its parent | 3 of 100 seeds of `RACES` with only the constraint workload |
| A cascade that survives ROLLBACK TO | Seed 181, and 585 with row locks | A third of the undone writes delete a parent, and the failing query reads one of its child tables. Doing the same to a whole tenant found nothing in 120 seeds | Seed 4, but none of 90 seeds a few commits later, so the gain is uncertain |

Uniformly drawn SQL mostly failed: one seed had 128 successful inserts and 317 violations, and a seed's cascades deleted 15 rows on average.
Statements now name rows from recent scans and redraw keys that are taken, and half of the schemas keep references out of keys.

`pg_sleep` makes a scan outlast the one second after which its snapshot is pinned. The audit's test used 120,000 rows for that, which no seed can afford.

## Cost

I expected the replay and the wide rows to dominate. The profile was flat, and CPU time was proportional to simulated time, at about 14 ms a second.
Blocking row locks then lengthened a seed from 55 to 79 simulated seconds, because clients wait for paused and crashed holders, and its cost from 1.0 to 1.6 s.
Ending the faults after 40 s instead of 120 s gave 60 simulated seconds and 1.3 s, with 75% of the operations still under faults. These are process times on a
busy machine, in runs of 1,200 to 1,500 seeds. JIT compilation is about a fifth of a run of 450.

The caches' capacities come from a random source of their own, so adding them changed no trace.

## What the new seeds found

All were in code that was written in the same hours, and none in the first 1,500 seeds before row locks.

| Seeds | Fault |
|---|---|
| 6 of 700 | A lock request was tested against the fence only on arrival. Granted after a table rewrite, it read the dropped storage, and the client got `UPDATE 0` for a live row |
| 2 of 2,200 | A delete waited for the lock of a row that blocked it, released that lock and checked again. Deletes that waited for it kept taking the row, so it never ended |
| 1 of 1,200 | A rewrite did not wait for a cascade whose root was in the rewritten table. In the new storage the parent was absent instead of deleted, and a doomed child escaped under a NOT VALID key |
| 1 of 1,000, and 16 of 100 once the lock workload rewrote its table | A transaction kept its locks on the old storage of a rewritten table, so two holders committed |

One failure was the model's. ON CONFLICT may match a doomed row if the proposed row has the same doomed parents, since no live row is lost. The model
accepts that only if the proposed row has a parent that is not live.

## A fault of the replay

One of 8,000 seeds ended with a row whose column the replay had nulled and the database had not. A cascade had nulled the reference, its foreign key was dropped, and a patch then assigned the old value again.
The replay's patch kept the column's stamp, so the next write looked like one that had raced with the cascade. The database was right. My first repair gave a patch's columns new stamps.

That was wrong in the other direction, as seed 2001373 showed. A patch set a column, a foreign key was added on it, and a block's update carried the reference past a SET NULL cascade, with its real stamp.
Against the invented stamp this looked like a new reference, which the replay then attached to an unrelated doomed row of an earlier cascade. The database had kept the row and nulled the column, which is right.
A patch now keeps the stamps, as the database's does, and makes the replay forget the nulled references of its columns.

## What the large sweep found

108,000 seeds on one build failed twice. Both faults were real, and each has a scripted test.

- An update changed the primary keys and permuted the UNIQUE keys of its rows, while another client inserted a child. The check took any moved row that held the old UNIQUE key for the same parent,
  so the child passed to another row instead of getting its ON UPDATE action. The write buffer now records the key from which a row has moved.
- A dropped index kept one entry. A SET NULL step's transaction was still prepared when the index was reclaimed, and wrote afterwards. The drop now waits for prepared writes in its range.

Three later builds ran 113,550 further seeds, with one failure. In seed 1167263 the next cluster version is activated right after a node's removal, and a node of the old release then halts on
a message in that version. It was the removed node ([format-versions.md](format-versions.md#a-removed-node-of-the-old-release)). A recorded history of 370 s and 303,452 requests passed on the build of the 108,000 seeds.
