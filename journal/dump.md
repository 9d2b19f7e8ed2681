# Dumping a cluster during a cascade

## Problem

A snapshot taken while a cascade runs holds rows whose parent is gone. Restoring it as it is fails when
the foreign keys are added.

## Options

| Option | Verdict |
|---|---|
| Wait until no cascade runs | A busy cluster has no such moment, and `kindb.cascades` is not read at the snapshot |
| Dump the orphans, with statements that delete them at restore | Keeps deleted data in backups, and those deletes can exceed the transaction limit |
| Find the orphans with anti-joins, follow their descendants at the snapshot, and filter the rows | Chosen. It costs one lookup per reference, and memory only for the keys of doomed parents |

Keys are compared as COPY text. `1.0` references `1.00`, so the search also records each child's own text.

## A wrong guess

The test with a chain of 3,000 rows passed at once, which suggested that the dump was finished. During a
delete of 500,000 descendants, however, seven attempts in a row failed with 40001, and the eighth took its
snapshot after the cascade had ended. A snapshot is pinned only after a second, and the dump began with
catalog queries, which stream nothing. It now begins with a streamed result, which pins the snapshot at once.
