# A failed restore or an aborted import dropped the target's own definitions

## Symptom

An independent model tester found it. After a failed `kindb restore`, and after `kindb import abort`, the functions, views and domains that the database had before were gone.

## Cause

`LockSession.isDatabaseEmpty` counted only tables, sequences and enums, and `discardAndUnlock` dropped the schema `public` with everything in it.

## Fix

One list of objects serves both. A database with any of them is not empty, so a restore takes the ordinary path, and an import is refused: its `CREATE OR REPLACE FUNCTION` would replace a function of the same name.
The removal checks its own precondition, and drops only objects that are younger than the control schema. That also covers a load that 0.4.0 has begun, and a definition that commits between the check and the lock.

Cost: a restore into a database that has only functions, views or domains no longer takes the bulk path.

## Test

`RestoreScriptTest.failedRestoreKeepsTheDefinitionsOfItsTarget` and `removalOfAnInterruptedLoadKeepsTheDefinitionsBeforeItsLock`.
