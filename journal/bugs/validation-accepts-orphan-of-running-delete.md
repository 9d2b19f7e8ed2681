# VALIDATE CONSTRAINT accepted the orphan of a running delete

Found by an independent model tester (recorded histories).

## How it showed

A workspace was deleted, and its cascade ran for some seconds. Meanwhile another table got a `NOT VALID` key to the workspaces, which was then validated. One of its rows kept referencing the deleted workspace.

## Cause

`ReferenceValidator` counted a tombstone as a parent, since its cascade would remove the references. But a tombstone follows only the keys that existed at its delete.

## Fix

The validator waits until the tombstone or the entries below it are gone, and then decides.

## Cost

A validation can wait for a cascade of its parent table, and other DDL waits behind it.

## Test

`MigrationConstraintTest.validationFindsTheOrphanOfADeleteThatPrecedesTheKey`.
