# Undoing a delete

## Problem

A wrongly cascaded delete was final, unless a backup was running and the operator restored a second cluster. Undo has to work by default, so every cluster pays for what it stores.

## What is stored

These options were compared by reasoning, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Source of the rows | A log of deletes alone, keyed by the delete's id | The change log: it stores every write twice, 96% of the mix are no deletes, and one undo would scan the whole interval |
| Unit | One put for each log entry that deletes | One put for each row, which doubles a cascade's storage operations. One for each table, which makes the passes cheaper but triples the puts of a co-located task |
| Nulled references | The columns, and the stamp of the NULL | The whole old row: a SET NULL of an 8 MB row would be replicated twice |
| Co-located subtrees | Staged pages, validated by the one range removal | Steps, which are about eight times slower. A range deletion for each page, children first: after a failover a row could lack a parent that has no tombstone, which the audit and the ancestor check do not expect |
| Completeness | A replicated start timestamp | Each leader follows its own copy of the setting: a delete during a change of the setting, or an upgrade, would be undone in part without an error |
| A full disk | Drop the whole log | Keep it until it expires: a default feature could then refuse writes for an hour, and a delete would take space instead of freeing it |

## How it is restored

| Question | Chosen | Rejected, and why |
|---|---|---|
| Idempotence | Progress bits that commit with the rows | Stamps derived from the delete's id: a repetition would revive a row that was deleted again, with reference ids whose removal may still be queued |
| A row that one delete nulled and then removed | Its NULL column keeps half of its stamp | A join of both records in memory. It would not cover two deletes that are undone in reverse order |
| Self-references | Sorted in memory | Repeated passes, which are quadratic in a chain's length. Inserting with NULL and updating: not possible for NOT NULL, and a crash would leave a wrong tree |
| A table that is gone | Skipped and reported | Refusing the whole undo, as the first design said: one dropped side table would lose the workspace |

## Through the archive

| Question | Chosen | Rejected, and why |
|---|---|---|
| Source | The pages in the archived entries, which a held log always has | Before-images of all writes, which the backup does not otherwise need. Restoring a second cluster, which takes an hour |
| Completeness | Pages regardless of the retention, and the end of the root tombstones | Pages only while the delete log is enabled: the archive does not show that a partition was disabled before the scanned interval |
| Where the pages wait | A temporary file on the calling node | Loading them into the partitions again, which U1 forbids below the start timestamp |

A wrong guess: that a reference id includes the row's creation stamp. It does not if every indexed column has a stamp of its own, so the NULL column's stamp cannot be kept whole.
