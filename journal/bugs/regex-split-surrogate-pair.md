# `regexp_replace` stored `?` in place of an emoji

**Found by** an independent model tester (queries).

**Symptom.** `regexp_replace('ok 😀', '\s*', ' ', 'g')` gave ` o k  ? ? `.

**Cause.** After an empty match RE2/J advanced by one UTF-16 unit, so the next match lay inside a surrogate pair.

**Fix.** The [new matcher](regex-case-folding-hang.md) moves only by code points. It cost nothing more.

**Tests.** `sql/compatible/regex_preferences.test`, which failed before the fix, and `RandomRegexTest`, whose alphabet has an emoji.
