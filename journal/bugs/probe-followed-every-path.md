# A delete's probe visited a row once for each path to it

Found by an independent model tester of request histories.

## How it showed

Each of 24 tables had one row with two CASCADE keys to the previous table, and an empty table had a RESTRICT key to the last. A delete from the first had no answer after 60 s.

## Cause

`DeleteProbe` remembered visited rows only in cycles of tables, so it followed all 2^24 paths.

## Fix

The probe multiplies the numbers of CASCADE keys along a path. Above 64, it reads the rows and remembers them in a cache of 2 MiB, which is cleared when it is full.
Remembering every row with two parents was rejected: ordinary schemas would read rows that they now skip, and large deletes would reach the limit on visited keys.

## Cost

Beyond 64 paths, a level takes two round trips instead of one.

## Test

`ProbePathCountTest`.
