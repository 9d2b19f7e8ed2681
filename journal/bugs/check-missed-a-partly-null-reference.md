# Kindb check missed a partly NULL reference under MATCH FULL

## Symptom

An independent model tester found it. A source with disabled triggers stored such a row during an import, and `kindb check` called the cluster clean.

## Cause

`TableAudit` skipped each reference with a NULL, whatever the match type.

## Fix

It reports the row as an orphan.

## Test

`ImportTest.checkFindsAPartlyNullMatchFullReference`.
