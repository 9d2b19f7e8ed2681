# The plan of a multi-row INSERT grew with the table's width

**Found by** an independent model tester (clients and connectors).

**Symptom.** 250,000 rows of one value for a table of 400 columns ended a 1 GB node.

**Cause.** The plan had an expression for every column of every row.

**Fix.** Rows that list few columns are views over the defaults of the first row. Unlike a projection above the listed values, that keeps the order of sequence calls.

**Cost.** None that we saw.

**Tests.** `ValueMemoryTest.planOfAnInsertDoesNotGrowWithTheUnlistedColumns` failed before the fix.

**Also found** by reading the code: with a `serial` column, the statement began with one pass over all columns of all rows on the event loop. Each batch now checks its own rows
(`insertStartsWithoutAPassOverAllColumnsOfAllRows`).
