# A full replica identity lacked a column that its block dropped

Found by an independent model tester.

## How it showed

A block deleted or updated a row of a table with `REPLICA IDENTITY FULL`, and then dropped a column. A PostgreSQL subscriber without a key that still had the column
ignored the change. With a PostgreSQL publisher it applied it. Of 11 such blocks, 9 left other rows in the subscriber.

## Cause

Every write was sent with the table's last columns. The subscriber compares a column that a message lacks with NULL.

## Fix

Such a write's `RowEvent.Target` names the columns of its statement, and the event carries both rows. The stored rows cannot serve: the new one lacks the dropped value,
and the old one may depend on the default of `ADD COLUMN`, which the drop removes. All 11 blocks now give PostgreSQL's rows.

A refusal was simpler, but copying a column and dropping it is an ordinary migration.

## Cost

The commit of such a block holds each of those rows up to two more times. `Target` has a new field, in cluster version 6.

## Test

`StreamEventTest.fullIdentityHasTheColumnsThatItsBlockDropsLater`.
