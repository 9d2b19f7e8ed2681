# pg_stat_activity showed the password of a long query

Found by an independent model tester.

## How it showed

A `DO` block declared a password, and ran `CREATE USER ... PASSWORD` after its first 1,024 characters. A member of `pg_read_all_data` and `pg_read_all_stats` saw the constant.

## Cause

The word `password`, which hides a query's constants, was searched only in the retained part of the text.

## Fix

The complete text is searched when it is truncated.

## Cost

Two scans of the text at each execution of a query above 1,024 characters, without a copy.

## Test

`SessionActivityTest.hidesAPasswordWhoseKeywordIsTruncated`.
