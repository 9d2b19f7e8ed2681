# A subscriber without deletes saw two cascades out of order

## Symptom

`PublisherComparisonTest` found it, in one of its first 102 seeds. With `publish = 'insert, update'`, a deleted row had lost a reference that it keeps under PostgreSQL.

## Cause

Two deletes of one transaction left their cascades to tombstones, which run in any order. The later one nulled the row before the earlier one deleted it.

## Fix

A delete first expands the earlier cascades of its transaction if both reach a table with a SET NULL key whose updates are published without its deletes. Cost: in such a transaction, the earlier cascade counts toward the size limit.

## Test

`StreamEventTest.archiveSeesTwoCascadesInTheOrderOfTheirStatements`, and seed 122 of `PublisherComparisonTest`.
