# Sorting by a jsonb column blocked the event loop

**Found by** an independent model tester (clients and connectors).

**Symptom.** `ORDER BY content LIMIT 10` over 2,000 `jsonb` values of 9 kB ran for 20 s in one task. It ignored `statement_timeout`, and other transactions of the node lost their locks.
`< ALL` over 100,000 rows, a row `IN` list of 30,000 pairs, and DISTINCT over numbers of 131,000 digits each blocked for seconds.

**Cause.** A statement yields after an amount of work, which counted rows and function arguments but no comparisons. The sorter sorted 2,048 rows at once, and each `jsonb` comparison parses both documents.
`BigDecimal.stripTrailingZeros`, in the hash key of a number, divides once for each zero.

**Fix.** Comparisons, and the operands of AND, OR, IN, ANY and ALL, count as work. Sorts and aggregates can yield after each row.
A sort by `jsonb` or row values inserts each row into a tree, so no step has more than a few comparisons. A sort with a small LIMIT holds twice that many rows, instead of at least 2,048.
Zeros are stripped by halving powers of ten.

A first version also used the tree for every small LIMIT. A tester measured it 12 times slower on reversed input, which a merge sort passes in linear time.
Shorter runs were considered. They move the comparisons into the merge, which an ordered aggregate runs in one task.

**Cost.** One estimate for each comparison and each sorted row. The sort itself is no faster.

**Test.** All six cases of `ComparisonWorkTest`, which counts a statement's tasks, failed before the fix. `NumericsTest` compares the stripping with the JDK's.
