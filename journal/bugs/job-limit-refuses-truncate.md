# The limit on a job refused TRUNCATE of a catalog that was within its limit

Found by an independent model tester, in unreleased code.

## How it showed

`TRUNCATE ... CASCADE` of all tables gave 54000 once the catalog had about 70% of its limit. Such a statement cannot be split.

## Cause

Its job has four versions of each table, and six in a block. Each was decoded separately, and a job could have 2.7 times the catalog's limit.

## Fix

Equal lists of columns are one object (`SharedArrays`), so a repeated list counts only with its content.

## Failed attempt

A limit that allowed six copies of any catalog ended a 2 GB node with a full heap: its catalog had 22 MB of defaults, which every encoded copy repeats. Four such copies, 49% of the budget, fitted.
So a catalog that consists mostly of defaults, enum labels or very narrow tables can still exceed the limit of a job.

## Cost

Constructing a table's definition hashes its columns.

## Test

`CatalogSizeTest.fullCatalogCanBeTruncated`. `catalogOfLargeDefaultsCanBeTruncated` shows the open case, and is expected to fail.
