# An exchange of unique dates or short strings was refused

## Symptom

An independent model tester found it before the release. In a published table, one statement could no longer exchange the values of a unique `NOT NULL` column of type `date`, `timestamptz`, `varchar(8)`, `char`, `numeric(8, 2)`, `real` or `bytea`: it got 0A000. An exchange of `(list_id, rank)` passed through a random `list_id`, which has no parent.

## Cause

`KeyExchanges` had temporary values for seven types, ignored their modifiers, and took the key's first changed column.

## Fix

`TemporaryValues` covers those types and their modifiers, and columns with a foreign key come last. If only such a column changes, the temporary key still has no parent, so a subscriber that enforces the key must defer it. No order of updates avoids that once every parent is referenced. A delete and an insert would lose the subscriber's own columns, and 0A000 would refuse the statement for the default subscriber, which checks no foreign key.

## Test

`StreamEventTest.exchangeFindsATemporaryValueOfTheColumnsType` and `temporaryKeyPrefersAColumnWithoutAForeignKey`. `temporaryKeyOfAForeignKeyColumnHasAParent` is an expected failure.
