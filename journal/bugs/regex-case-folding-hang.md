# A case-insensitive regular expression blocked an event loop for good

**Found by** an independent model tester (queries, and another that followed leads).

**Symptom.** `SELECT 'rene' ~* '^[a-zÀ-῿]+$'` never returned, and its node stopped answering. In a CHECK or a partial index the pattern
stopped a majority, again after each restart, because the job is durable.

**Cause.** RE2/J 1.8 follows a character's case variants until it returns to the first. The tester's thread dumps show that this does not
end for U+1C80 to U+1C88. Steps were counted only during a match, and the pattern is compiled on the loop.

**Fix.** RE2/J is replaced by `io.kindb.sql.regex`. A guard for nine characters would have left four other bugs of the same use of that library:
[other matches than PostgreSQL's](regex-greediness.md), [split surrogate pairs](regex-split-surrogate-pair.md),
[an unbounded program](regex-cache-exhausted-heap.md), and a recursion for each instruction that consumes no character.
`java.util.regex` backtracks and has Perl's rules too. The new parser adds the lower and upper case of each character in one pass.
A [stored pattern](upgrade-changed-stored-expressions.md) with these characters is compiled by the same code, so no record of an earlier release needs a repair.

**Cost.** About 900 lines instead of a dependency. Forms that only RE2 has, such as `\pL`, `\z` and `^*`, now give 2201B as in PostgreSQL.

**Test.** `RegexLimitsTest.everyCharacterHasCaseVariants` reached its timeout of 60 s before the fix.
