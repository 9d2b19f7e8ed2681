# Nested rows and `ROW(t.*)` used the wrong NULL rule

**Found by** an independent model tester (queries).

**Symptom.** `(id, (weight, label)) = (2, (0, NULL::text))` was NULL instead of true, and `ROW(a.*) = ROW(b.*)` was true instead of NULL.

**Cause.** The rewrite into field comparisons was applied again to an inner row, which PostgreSQL compares as a value. It also took `t.*` for one field.

**Fix.** The rewrite expands `t.*`, and hides an inner row from itself. IS NULL tests each field as a scalar. Refusing `t.*` here was rejected, because
`ROW(t.*) IS DISTINCT FROM ROW(excluded.*)` already gave the right result. The fix costs nothing at run time.

**What failed.** The expansion first used names alone, and an independent model tester (fixes of SQL) got 42702 for a row with two columns of one name. Those are now selected by position.

**Test.** `sql/compatible/nested_rows.test`, which also runs on PostgreSQL. It failed before the fix.
