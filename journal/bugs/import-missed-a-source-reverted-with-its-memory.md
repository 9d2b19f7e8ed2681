# An import missed that its source was reverted with its memory

**Found by** a model's review of the check for restored sources. If the reverted source's WAL had passed the imported position again, `kindb import finish` succeeded with the discarded rows, and without the new ones below that position.

**Cause.** The only evidence of another history was the WAL's end and the server's start time. A snapshot of a running machine keeps the start time.

**Fix.** `SourceHistory` [proves the history](../design/import-cutover-checks.md#a-source-that-is-reverted-with-its-memory) at each connection. Without the proof, `finish` compares all rows.

**Cost.** Each batch updates one more row, and a connection receives the unconfirmed changes again. The source gets one `COMMENT ON PUBLICATION` for each snapshot of the copy.

**Tests.** `ImportTest.comparesAllRowsOnlyIfARevertedSourceHasAnotherHistory` and `refusesASourceThatWasRevertedToBeforeACopiedSnapshot`. They restore files and replace `pg_postmaster_start_time()`; no virtual machine was reverted.
