# A dump of 0.4.0 needed an edit to restore

**Found by** an independent model tester of the change of text search.

**Symptom.** 0.4.0 stored `('spam:*', 'spam:A')` under `CHECK (p <> q)`. Its dump stopped with 23514 in the new release.

**Cause.** A dump creates its validated checks before the rows, and their results had been corrected. The difference of `sql-expression` since 0.4.0 has two more corrections, which now raise errors: a negative `bigint` as an `oid`, and `to_date` with an offset out of range.
A restore also computes generated columns again, so their constraints can fail in a new dump too.

**Fix.** `UnstableDefinitions` reads the definitions that the dump has created. The restore drops the affected checks of tables and domains before the first row, and adds them after the last, or after a failure. A violated one becomes `NOT VALID`, and is listed.
A violated index, unique key or `NOT NULL` has no such form, so it is omitted and listed, with a failing exit status. Checks with the clock or a session value get the same rule, since 0.4.0 did not test them.
A new dump has a comment that says it has tested its checks, and these stay strict.

A backup holds stored rows and entries, so it opens as an upgrade does. After an upgrade of such rows, their deletes and cascades succeeded, and `kindb check` was clean.
An undo skips and reports a row that fails a check now. Restoring it would break a validated constraint, and a repetition restores it once the check is dropped.

**Rejected.** Deferring every check would accept damaged dumps. Editing the statements' text needs a parser for three forms, and the catalog already has the definitions.

**Cost.** A few catalog queries, and one scan for each affected check. In a dump of 0.4.0, damage that violates only such a check gives `NOT VALID` and a report.

**Limits.** A row was still refused if a generated column's own expression now raises an error. That was [fixed later](generated-oid-stopped-a-restore.md).

**Test.** `ReleasedDumpTest`, with a dump that 0.4.0 wrote.
