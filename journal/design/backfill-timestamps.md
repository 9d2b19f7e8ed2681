# The timestamps of a backfill's trigger

## Problem

A backfill on a table with an `updated_at` trigger was an ordinary `UPDATE`: it locked the table, and 60,000 rows of 1.5 kB got 54000.
Its batches commit before their block, which is safe only because nobody else reads the new columns. The timestamp is an old column, so others would see it early, and no rollback could restore it.

## Options

| Option | Verdict |
|---|---|
| Write the timestamps in the batches | Other sessions read uncommitted values, which survive a rollback |
| A job writes them after the decision | Readers must wait for a pass over the table, and the block cannot read its own timestamps |
| A hidden copy of the column, which replaces it at the publication | Changes the order of the columns, and all writers must maintain both |
| The catalog maps each backfill's stamp to its time | One entry for each migration, for good, and an `UPDATE` would have to stage a schema change. Cannot express `WHEN` or `clock_timestamp()` |
| **The row stores the timestamp beside its old value, with the id of a backfilled column** | Chosen. It is in effect under exactly the catalogs in which that column is or was public: in the block's view, and for everybody after the publication |

`RowCodec` is the only reader of rows, so scans, projections, jobs, undo, streams and restores all follow. The row's next write stores the value in its column. `DROP COLUMN` sets `Column.wasPublic`, which tells it from a rollback.

## What else the rule needs

| Hazard | Rule |
|---|---|
| A concurrent write follows the block, but reads the old timestamp, as optimistic locking does | The columns are [claimed](../bugs/missed-write-read-the-rows-before-the-block.md) like another table, so such a writer waits. So does an undo, which fires no trigger |
| A concurrent write drops the mark without assigning a newer timestamp | The table is locked, without a size limit, if a trigger has `WHEN` or `UPDATE OF`, or if another trigger can read `OLD` |
| Two nodes decode a row under different versions | The commit locks the table until the publication |
| The block's job copies, indexes or validates under the shared catalog, and so reads the old values | `BackfillTimestamps` first buffers them as ordinary updates |
| The block replaces a row that it has read with the new timestamp, and an index is then built from the old one | The same, before any later write of the table. The first design had overlooked this |

## Cost

Each backfilled row takes 20 more bytes until its next write. A block that updates the table again, or indexes the timestamp, has the transaction's size limit as before, and can now get 40001 unless it begins with `LOCK TABLE`.

## Not solved

A timestamp column that already has an index needs both entries until the decision, and then the removal of one. Such a backfill was locked and buffered, until the block learned to [replace the index](../bugs/indexed-timestamp-locked-a-backfill.md).
