# The temporary key of a swap had no parent

## Symptom

An independent model tester found it. One statement exchanged unique NOT NULL references, and a subscriber that enforces the foreign key stopped with 23503.

## Cause

`KeyExchanges` gave a temporary value only to a column that the statement changes.

## Fix

For a key such as `(list_id, position)`, an unchanged column takes the temporary value, unless it is a reference or part of another key. The first version also did so under `ON UPDATE CASCADE`. A subscriber that ran that cascade itself then missed the last update, and kept the temporary value.

The bug is open for a key without such a column. With two parents and two children, each update of one child repeats the key or lacks a parent. See [the options](../design/stream-row-events.md).

## Test

`StreamEventTest.temporaryKeyPrefersAnUnchangedColumnToAForeignKey`, `updateCascadeGivesNoUnchangedColumnATemporaryValue`, and `temporaryKeyOfAForeignKeyColumnHasAParent` as an expected failure.
