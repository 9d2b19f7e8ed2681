# A block was streamed under its last catalog

## Symptom

An independent model tester found it. A block removed a table from its publication, deleted rows and added it again, and the deletes were sent. Writes before a removal or a `DROP TABLE` were omitted.

## Cause

A stream knows only the catalogs before and after a block.

## Fix

An event carries the table's name and publications if later DDL has changed them, and such DDL first expands the block's cascades. The commit writes no row of a dropped or truncated table, so its events have its definition and the old rows too. A TRUNCATE has no event, so a later drop or change of publication in its block gets 0A000.

At first I refused every drop of a written table. The simulator's own migration, which empties a table and drops it, showed that this is ordinary. Columns are still those of the commit.

## Test

`StreamEventTest.writesOfABlockHaveThePublicationAndTheNameOfTheirStatement`, `writesPrecedeTheDropOfTheirTable` and `blockThatWouldDiscardAPublishedChangeIsRefused`.
