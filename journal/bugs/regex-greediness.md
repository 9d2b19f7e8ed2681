# Regular expressions matched other text than in PostgreSQL

**Found by** an independent model tester (queries).

**Symptom.** `regexp_replace('a <b>bold</b> z', '\s*<.*?>', '', 'g')` gave `abold z` instead of `a z`, and `regexp_match('abb', '(a|ab)(b*)')`
gave `{a,bb}` instead of `{ab,b}`.

**Cause.** PostgreSQL first chooses the whole match, the longest or shortest by its first quantifier, and then divides it among the groups.
RE2/J has Perl's priorities, or the longest match with Perl's groups. No option of it gives PostgreSQL's rule.

**Fix.** The [new matcher](regex-case-folding-hang.md) has the two phases. To divide a match it scans the remainder backwards and the part
forwards, and takes the preferred common position.

**What failed.** The first version differed from PostgreSQL on `(){1,1}?` at the end of a branch, where PostgreSQL drops the quantifier's
preference. With that rule, 50,000 random patterns agreed, on five texts each.

**Cost.** Groups take further passes over the match, which count as steps. An expression index on `regexp_replace`, `regexp_match` or
`substring` may hold entries of the old rule, and is [rebuilt](upgrade-changed-stored-expressions.md).

**Tests.** `RandomRegexTest` and `sql/compatible/regex_preferences.test`. Both compare with PostgreSQL, and both failed before the fix.
