# An octal "char", a regclass of three parts and the name of a subscript were wrong

**Found by** an independent model tester (queries).

**Symptom.** `'\132'::"char"` gave a backslash. `'kindb.public.users'::regclass`, which TypeORM sends, gave 42602. A subscripted cast was named `?column?`.

**Cause and fix.** Each form was missing: the octal escape in `StringCodec`, the database part in `Identifiers`, and the subscript in the fallback of `ColumnNames`.
The name of another database gives 0A000, as in PostgreSQL. The fix costs nothing.

**Test.** `sql/compatible/rare_forms.test`, which also runs on PostgreSQL. It failed before the fix.
