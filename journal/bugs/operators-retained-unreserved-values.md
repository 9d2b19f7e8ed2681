# Operators and plans retained large values without a reservation

**Found by** a model developer, by reading every operator. An independent model tester (clients and connectors) gave the lead on folded casts.

**Symptom.** Each statement marked "exit" ended a 512 MB node, and "freeze" kept it from answering for at least 15 s.

| Statement | Cause | Fix | Test in `OperatorMemoryTest` |
|---|---|---|---|
| Exit: a lateral `unnest` of a computed array | 64 rows held their arguments | Arguments are reserved. Above 1 MiB, later rows are opened on demand | `lateralJoinOpensLargeSourcesOneAtATime` |
| Exit: the same with `jsonb_array_elements` | The list of elements had 40 times the size of the text | Elements are parsed on demand | `jsonElementsAreReadOnDemand` |
| Exit: a pattern match on computed 5 MB strings, beside a subquery | 64 queued long calls held their arguments | No row starts during a long call of its statement. Results are reserved | `rowsComputeNoArgumentsDuringALongCall` |
| Exit: `set_config` of 5 MB beside `pg_sleep` | Waiting rows held the results of their volatile calls | They are reserved | `reservesTheValuesOfAWaitingStatement` |
| Exit: 20 nested projections of 5 MB values | Only the last computed batch was counted | Each is reserved until it has been consumed | `reservesTheValuesOfAWaitingStatement` |
| Exit: a join of 40 tables of 1,500 columns | A batch was limited in rows | Also in values, to 131,072 | `joinOfWideTablesReadsFewRowsAtATime` |
| Exit: 40 constants of `char(10000000)` | Folding put them into the plan | Casts are folded until they have added 64 kB | `planHoldsNoPaddedConstants` |
| Exit: a cast to an array of that type | No limit | Padding adds at most 32 MiB | `refusesValuesThatExpandBeyondTheShare` |
| Freeze: 5,000 literals like `1e130000` | Digits were limited for each value only | 2 MiB for a statement, beside its largest literal. The plan cache counts them | `refusesManyLiteralsWithLargeExponents` |
| 180 MB of computed operands of one call | Limited only by the work of a row | At most the share of `scans`, or 33 MiB | `refusesValuesThatExpandBeyondTheShare` |
| `json_agg` of values with a longer JSON text | Only the inputs were counted | The text counts | The same |

All these tests failed before the fix. Two changes have no test: a window function yields within a large group of peers, and the scans of one system relation in a statement share their rows.

**Cost.** Nested projections of values of several megabytes can get 54000 on a 512 MB node. A join of more than 128 columns looks up fewer rows at a time.
