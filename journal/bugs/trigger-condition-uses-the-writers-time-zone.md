# A trigger's WHEN read its timestamps in each writer's time zone

**Found by** two independent model testers, of schema changes and functions.

**Symptom.** One row fired a trigger for a client in Tokyo and not for one in UTC. A parameter's default had the same fault.

**Cause.** Both were stored as written.

**Fix.** `StoredExpressions.resolveConstants` gives such constants their offset, and `regclass` constants their schema, at the creation. The arguments of a
stored function in a column's default get theirs too. A stored function in either text gives 0A000 in place of a false 42883.

**Test.** `StoredTextTest`.
