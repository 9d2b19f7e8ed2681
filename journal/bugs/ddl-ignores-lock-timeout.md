# DDL outside a block ignored lock_timeout

Found by an independent model tester (schema changes).

## How it showed

Behind an open migration, `CREATE INDEX` with `lock_timeout = '500ms'` still waited after 20 s. An `INSERT` behind `LOCK TABLE` ignored it too.

## Cause

Only a block's first change had a timer.

## Fix

The timer is in `JobClient`, which starts every job. A statement that waits for a schema change gives 55P03 after `lock_timeout` as well.

## Cost

None.

## Test

`OnlineMigrationTest.waitForABlockEndsAfterLockTimeout`.
