# A function's row skipped the rounding, lengths and domains of its table

**Symptom.** `RETURNS order_lines` with `SELECT amount, total / 7, unit` returned an unrounded `numeric(5, 1)`, five characters in a `varchar(2)`, and a value outside its domain.

**Cause.** The result was converted to a row type that has only names and base types. A PL/pgSQL variable of the same table had the columns' modifiers and domains; the result did not use it.

**Sibling.** That variable skipped the domains whenever the source had the same row type. Row types are interned by their field names, so `SELECT -3 AS amount, ... INTO line` passed too.

**Fix.** The result is such a variable. A field of a query's row is tested unless it is read from a column of the same domain, which is PostgreSQL's rule: testing every field refused stored rows that violate a `NOT VALID` check.
A single row value of equal names has no known origin, since expressions carry only base types. It gets the validated checks, which every stored row passes.

**Test.** `routines/row_results.test`, with PostgreSQL's results.
