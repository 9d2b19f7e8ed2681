# After the alias `case`, the rest of a query string was dropped

**Found by** an independent model tester (clients and connectors).

**Symptom.** `INSERT ... RETURNING id AS case; INSERT ...` committed the first statement, never ran the second, and reported success.

**Cause.** The scanner ended a statement only outside brackets and CASE, and counted the alias as an open CASE. The grammar then parsed
several statements, and the parser silently took the first.

**Fix.** Only parentheses can hide a semicolon, and a second statement in one parse is a syntax error. It costs nothing.

**Test.** `StatementParsingTest.keywordAsAliasHidesNoStatement` failed before the fix.
