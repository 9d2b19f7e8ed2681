# A rewrite in a block discarded deferred checks

Found by an independent model tester (schema changes).

## How it showed

Under a deferred `NOT VALID` key, a block deleted a referenced row, inserted an orphan and changed a column's type. It committed both orphans. Under a validated key, the type change instead failed at once, although the block would have repaired the violation.

## Cause

A rewrite gives the table's foreign keys new ids. The block took each for a new key: it exempted the earlier writes from one that was `NOT VALID`, and validated any other. The copy consists of inserts, so the commit could not see the deleted parent either.

## Fix

`ViewChange` reports which key replaces which. `EarlierReferences` keeps the key values whose deferred check is pending, and checks them at `COMMIT` or `SET CONSTRAINTS`. The key keeps its `SET CONSTRAINTS` state, and is validated again only if its values are converted. In that case its pending checks run before the rewrite.

## Cost

None measured.

## Test

`MigrationConstraintTest.deferredCheckSurvivesRewrites` and `conversionOfAKeyColumnRunsItsDeferredChecks`.

**Replaced.** Pending checks now [run before the DDL](../design/deferred-checks-before-ddl.md).
