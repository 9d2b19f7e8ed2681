# What a delete records about references and its own writes

## Problem

Testers found eight ways in which an undo was silently wrong. All had one cause: the pages were inferred from a transaction's net effect, under its final schema, and named columns without their parent.

## The rule

Record each cleared reference with its whole parent key, and each own write that a cascade may remove. Decide at the undo, which has the list of removed rows. [The internals](../../docs/internals/undo.md#what-a-transaction-records) have the records.

The rejected options were compared by reasoning, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Whether a cascade removes a parent or an own write | The undo looks among the deleted rows | Expanding the cascade: a block that updates one comment could no longer delete a large workspace. Walking the ancestors at the commit: more reads, and a row can leave the subtree afterwards. Deleting the own write at once needs locks on those ancestors, and risks a live row for the sake of an undo |
| When the gateway records | At the commit, from the buffer's log and the dropped keys | A second log beside the buffer: every savepoint, retry and expansion would have to truncate it, and writers that never delete would pay |
| Seeing a later NULL | An even stamp on a cleared reference, which the next assignment replaces | A new stamp at every assignment: each save of an ORM would rewrite index entries. The row's version: any write of another column would skip the reference |
| That assignment's locks | Those of a change of the value | Keeping the key stamp: a UNIQUE entry would change without it, which no check expects |
| A row that lacks a reference | Its NULL keeps half of the old stamp | Skipping the row until its parent returns: a parent outside the delete may never do so |
| Rows of a table that the block dropped | Their keys alone | Their values: nothing can decode them afterwards |

A wrong guess: that one SET NULL can clear a column which another has kept, so that a row's references need an order. DDL refuses such keys, and the code for it was removed.

## Cost

One node of 2 GB with 8 partitions, on three CPUs of a machine with a load of 35 to 53. Release 0.4.0 and this code, which also has the release's other changes, ran alternately three times. Each figure is the median of three rounds after two of warm-up, in seconds.

| | 0.4.0 | Now | Retained bytes before | Now |
|---|---|---|---|---|
| A cascade of 50,000 rows | 0.42; 0.43; 0.48 | 0.37; 0.56; 0.48 | 6.74 MB | 6.74 MB |
| A SET NULL of 50,000 rows | 0.27; 0.28; 0.36 | 0.25; 0.43; 0.33 | 1.08 MB | 1.58 MB |
| 5,000 deletes of one row | 3.3; 3.9; 10.7 | 3.3; 8.6; 6.0 | 0.42 MB | 0.43 MB |
| A block that updates 20,000 grandchildren, and deletes their root | 0.56; 0.50; 0.62 | 0.55; 0.78; 0.67 | 2.96 MB | 6.38 MB |

The machine's noise exceeds any difference in time. The node's CPU time for the cascade was 0.73 to 0.86 s before and 0.66 to 0.85 s now, and for the block 0.84 to 0.91 s and 0.91 to 1.01 s.

## What is left

A delete is listed only by a deleted row in a table that still exists. Without one it has no id, so the references that it cleared are neither restored nor reported. A page does not name the database of a table that is gone.
