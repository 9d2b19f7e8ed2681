# Six short regular expressions exhausted a heap

**Found by** an independent model tester (queries).

**Symptom.** `SELECT 'a' ~ '(a{1000}b{1000}c{1000}){300}'` and five like it ended a 1 GB node.

**Cause.** A pattern's size was estimated from its text, and only counts after `)` were seen. The cache held 64 patterns of any size. The
same estimate multiplied groups that are not nested, and so refused an ordinary IPv6 pattern.

**Fix.** The [new compiler](regex-case-folding-hang.md) counts the states that it creates, and gives 2201B at 50,000. The cache evicts by
that size.

**Cost.** Patterns between 50,000 and about 900,000 states, which could run before, are refused.

**Test.** `RegexLimitsTest.sizeLimitCountsEveryRepetition` failed before the fix.
