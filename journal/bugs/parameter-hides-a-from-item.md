# A function's parameter hid the FROM item of its name

**Found by** an independent model tester of writes.

**Symptom.** In a function with the parameter `label`, `FROM jsonb_array_elements_text(labels) label WHERE label = $1` compared the parameter
with itself, and a DELETE removed every labeled row. A record with a table's name gave a false 42703 for its own fields.

**Cause.** `Scope` tried columns, then variables, then whole rows, and threw for a missing column before it tried the variables.
`name.*` had a third order, which ignored `#variable_conflict`.

**Fix.** The query's meaning of a name, as a column or a whole row, is found first without an error. The conflict rule then decides between it and
the variable, also for `name.*`.

**Wrong guess.** With `use_variable`, a record that lacks the field seemed to fall back to the table. PostgreSQL 15 gives an error, so that stays one.

**Test.** `name_scopes.test`.
