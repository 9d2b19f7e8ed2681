# DDL that ended with 40003 took effect under the next holder of its advisory lock

Found by an independent model tester (locks). Release 0.2.0 has it.

## How it showed

An `ALTER TABLE` under an advisory lock gave 40003 during an outage, and its client disconnected. The next holder saw no new column, which then appeared. The simulator showed the same for a block's `COMMIT` and for a delayed request to start the job.

## Cause

Only a [commit of rows](delayed-commit-followed-the-next-lock-holder.md) reported its unknown outcome to the locks.

## Fix

A schema change and the commit of a block with DDL report it too. The next holder then revokes the start token and waits for the job, as [after a restart](ddl-outlasts-its-advisory-lock.md).

## Cost

Such a lock lasts until its node's schema change ends, whichever session began it, and while the metadata group is down.

## Test

`AdvisoryLockTest.ddlWithAnUnknownOutcomePrecedesTheNextHolder` and `ddlRequestWithAnUnknownOutcomeDoesNotStartUnderTheNextHolder`.
