# `regproc` knew no stored function

**Found by** an independent model tester of drivers.

**Symptom.** `to_regproc` and `to_regprocedure` gave NULL for an existing function, so a guarded migration skipped its step. The casts gave a false 42883.

**Cause.** `ReferenceFunctions` searched a constant list, which was right before stored functions existed.

**Fix.** `FunctionReferences` resolves a name as a call does. A built-in function's name gives 0A000 in place of NULL, since PostgreSQL has other overloads.
`pg_function_is_visible` uses the same rule, and so knows that an earlier schema hides a function.

**Test.** `object_references.test`.
