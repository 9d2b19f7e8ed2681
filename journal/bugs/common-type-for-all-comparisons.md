# IN, simple CASE and NULLIF converted all operands to one type

**Found by** an independent model tester (queries).

**Symptom.** `bigint_column IN (real_column, 16777217)` was false for 16777217. `CASE char_column WHEN 'a ' ... WHEN text_column` missed its first branch,
`nullif(date, timestamp)` returned a timestamp, and comparing a date after the year 294276 with a timestamp gave 22008.

**Cause.** The binder assumed that these forms have one comparison type. PostgreSQL unifies only the IN elements that read no column, and resolves every
other pair by itself.

**Fix.** `ComparisonBinder` converts each pair. Pairs that convert the operand alike still form one list, so lookups by key are unchanged.

**Cost.** A CASE or NULLIF that needs its operand in two types evaluates it twice, and gives 0A000 if it is volatile.

**Test.** `sql/compatible/pairwise_comparisons.test`, which also runs on PostgreSQL. It failed before the fix.
