# A stream skipped the changes of a renamed or dropped publication

## Symptom

An independent model tester found it. After `ALTER PUBLICATION ... RENAME`, a slot confirmed changes that it had not sent.

## Cause

`ChangeDecoder` took a missing name as a publication without tables.

## Fix

A name that a catalog version lacks stands for the publication that had it when the stream began, so a rename loses nothing in either direction. If there is none, the first change of the database gives 42704.
Cost: as in PostgreSQL 15, a slot cannot pass changes from before its publication's creation.

## Test

`StreamEventTest.renamedPublicationLosesNoChange` and `changeWithoutItsPublicationFailsTheStream`.
