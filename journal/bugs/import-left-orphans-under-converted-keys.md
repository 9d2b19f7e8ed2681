# An import left orphans under a key that had become text

## Symptom

An independent model tester found it. With `--skip-unsupported`, a `citext` reference that differed from its parent in case was imported as an orphan under a validated key. A row could likewise end up under a validated `CHECK` that it violates in KinDB.

## Cause

Keys were validated once, before `following`. After that the import relied on the source, whose equality and locale are not KinDB's.

## Fix

`finish` scans for violations of each foreign key and `CHECK` on a converted column, and of each `CHECK`, also a domain's, that passes a collation to anything but an equality. It lists the values, and keeps following until they are corrected.

Cost: 0.5 to 1.0 s more for 500,000 rows with a regular expression.

## Test

`ImportTest.finishWaitsForConstraintsThatOnlyTheSourceSatisfies`.
