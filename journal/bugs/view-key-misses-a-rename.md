# A view's ORDER BY or GROUP BY expression missed a rename

**Found by** a test of [the names of scalar subqueries](scalar-subquery-has-the-wrong-name.md), which met a subquery without resolved names.

**Symptom.** A view `SELECT id, lower(title) FROM notes ORDER BY lower(title) LIMIT 1` kept `title` in its key after that column's rename.

**Cause.** A key that equals a result column reuses its binding, so `ResolvedNames` had no entry for the key's nodes, and `QueryNormalizer` copied their text.

**Fix.** `KeyExpressions` records which bound expression a key reuses, and the normalizer formats that one.

**Test.** `name_scopes.test`.
