# An UPDATE by key skipped a CHECK that depends on the time or a setting

**Found by** an independent model tester of writes.

**Symptom.** With `CHECK (closes_at > now())` or a `current_setting`, an autocommit update of another column stored its values.
With RETURNING it gave 23514, as in PostgreSQL.

**Cause.** `PatchPlanner` assumed that a validated check stays true while its columns keep their values.

**Fix.** It assumes that only of an immutable condition, by the rule for index expressions. That also covers casts that read the time zone.

**Cost.** Updates by key of a table with such a check read their row first.

**Test.** `rewrite_preconditions.test`.
