# A default selected another field of a function's row

**Found by** an independent model tester of stored expressions.

**Symptom.** After two columns of `tasks` had swapped their names, `DEFAULT (get_task()).state` stored the other column's value.

**Cause.** The default names the field as text, and no rename of a column visited the defaults of other tables.

**Fix.** A rename or drop of the column gives 0A000, as it does for a view with that expression.

**Test.** `StoredTextTest`.
