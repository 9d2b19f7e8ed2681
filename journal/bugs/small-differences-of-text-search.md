# Three small differences of text search

**Found by** an independent model tester of the planner.

| Symptom | Cause | Fix |
|---|---|---|
| `'rat'::tsquery = 'rat:*D'` was false | Queries were compared by their text. PostgreSQL ignores weights and prefix flags | Comparisons and hashes ignore them. Stored keys are unchanged, so no condition uses them, as with `jsonb` |
| `a@b.com_a@b.com` gave other lexemes, also with `-`, `.` or nothing between the addresses | `AddressScanner` refused a host that could start another address. PostgreSQL 15 never tries that | The host after an at sign is only a host |
| `ts_rank` differed if a query with seven or more operands had a lexeme with and without `:*` | One of the two counts, and PostgreSQL's unstable sort selects it | `OperandSorter` is the same algorithm |

Beside PostgreSQL 15, 1,659 of 150,000 random address-like texts and 2,131 of 6,000 random queries differed before, and none after.

**Indexes of 0.4.0.** One whose expression uses text search may have other entries. Marking it stale, as those of 0.2.0 are, would turn every search into a scan for the sake of rare documents.
So it stays in use, and `DefinitionUpgrader` rebuilds it once cluster version 6 is active, when no node computes the old entries any more. Its rows are checked again, so meanwhile it only misses rows that 0.4.0 did not find either.
In a rolling upgrade of three nodes with writes through both releases, the counts were right within 5 s of the last start, and `kindb check` was clean.

**Cost.** One rebuild of each such index. A comparison of a `tsquery` column scans.

**Keys** were [fixed later](search-query-key-disagreed-with-equality.md). A key on `tsquery` distinguishes weights. A new encoding would make the primary keys of 0.4.0 unreachable. A second stored type for new columns would avoid that, but a dump of rows that differ only in weights would no longer restore.

**Tests.** Three of `ExpressionCompatibilityTest`, the script `search_query_equality.test`, and `DefinitionUpgradeTest.rebuildsASearchIndexOnceEvenAfterARename`.
