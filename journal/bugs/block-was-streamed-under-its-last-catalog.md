# A block was streamed under its last catalog

## Symptom

An independent model tester found it. A block removed a table from its publication, deleted rows and added it again, and the deletes were sent. Writes before a removal or a `DROP TABLE` were omitted.

## Cause

A stream knows only the catalogs before and after a block.

## Fix

An event carries the table's name and publications if later DDL has changed them, and such DDL first expands the block's cascades. The rows of a dropped or truncated table are not in the commit, so that DDL gets 0A000, unless the block created the table or the TRUNCATE is published.
Refusing every such block was simpler, but would have refused a script that fills tables and then publishes them. Columns are still those of the commit.

## Test

`StreamEventTest.writesOfABlockHaveThePublicationAndTheNameOfTheirStatement` and `blockThatWouldDiscardAPublishedChangeIsRefused`.
