# A trigger's WHEN and a parameter's default missed renames

**Found by** three independent model testers, of schema changes, functions and backups.

**Symptom.** After `RENAME VALUE`, a trigger fired for the rows of another label and deleted their children, or every write failed, and the dump did not restore.
A renamed type, and a renamed column in `(NEW).state`, failed likewise.

**Cause.** The enum commands converted only the texts of tables with a column of the type, without their triggers. Columns were renamed by tokens.

**Fix.** They convert [every stored text](../design/stored-texts.md). That also covers a label in the arguments of a function that a default calls,
and `regclass` constants. `TriggerConditions` renames columns in the syntax tree.

**Test.** `StoredTextTest`.
