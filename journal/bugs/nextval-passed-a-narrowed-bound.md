# nextval passed the bound of a concurrent narrowing

Listed in the docs as a known fault, and by a model's review of them. With `ALTER SEQUENCE ... AS smallint` uncommitted or in
progress, another session drew 32768, and the change succeeded.

## Cause

The counter was compared with the new bounds before any other session had them.

## Fix

The statement is staged, in a block of its own if it has none. That publishes the new bounds as pending, and only then is the
counter read. A partition refuses a value beyond them, also for a statement that began earlier, and the call waits for the block's
end. A first version published them as the ordinary bounds. A caller could not tell those from committed ones, and a dump would
have contained them.

Cost: a new catalog field, so the race remains until cluster version 4 is active. A narrowing takes the catalog versions of a
block. [A later fix](new-leader-missed-a-narrowing.md) covers a new leader whose node has missed the change.

## Test

`SequenceNarrowingTest`, whose five cases failed before the fix.
