# A dump with a function that returns another schema's table could not be restored

**Symptom.** `RETURNS SETOF app.jobs` gave a false 3F000. The function could be created under a search path, and the dump then qualified the name.

**Cause.** The parser refused a type in any user's schema, and dropped `public.` from the others. So `RETURNS public.jobs` could also mean the `jobs` of an earlier schema in the search path.

**Fix.** A type name keeps its schema, and the catalog decides whether that exists. PL/pgSQL's declarations had their own copy of the qualified name, which is deleted.

**Test.** `routines/row_results.test`.
