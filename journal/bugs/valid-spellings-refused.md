# Valid COPY options and a qualified constraint name were refused as errors

**Found by** an independent model tester (clients and connectors).

**Symptom.** `QUOTE AS`, `ESCAPE AS`, `FORCE NULL`, `USING DELIMITERS`, `FORMAT "csv"` and `ENCODING utf8` gave 42601. `SET CONSTRAINTS tenant.key`, which Django sends, gave 42704.

**Cause.** The grammar library lacks those spellings. The parser kept any schema other than `public` as part of a constraint's name.

**Fix.** `TokenRewriter` respells the options. The schema is dropped, since the statement matches a name in every schema. This costs nothing.

**Tests.** `sql/compatible/copy_option_spellings.test` and `set_constraints_with_schema.test`, which also run on PostgreSQL. Both failed before the fix.
