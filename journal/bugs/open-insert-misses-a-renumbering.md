# An open insert got another parent when a migration renumbered its parents

Found by an independent model tester (core).

## How it showed

A transaction inserted a task under a deferred key. A block locked both tables and renumbered the projects, with `ON UPDATE CASCADE`. Both committed, and the task was later deleted with the wrong project.

## Cause

A locked table got a new epoch only if a statement had read it. The reads of referential actions and checks were not recorded.

## Fix

A block also raises the epoch of a locked table that it has written. With or without a lock, it raises that of each table that it names in DDL, if it removes a key that the table references through a deferrable foreign key. An immediate key needs no epoch, since its reference locks the parent.

## Cost

More open transactions get 40001 after `LOCK TABLE`.

## Test

`MigrationLockTest.bufferedReferenceFailsIfTheMigrationRenumbersItsParent`.
