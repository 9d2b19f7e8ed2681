# `char 'abc'` was truncated to one character

**Found by** an independent model tester (queries).

**Symptom.** `DELETE FROM codes WHERE code = char 'abc'` deleted the row `a`, and an INSERT stored only the first character.

**Cause.** The parser gave `char` its default length of 1 everywhere. PostgreSQL does so in a cast and a column, but not before a literal.

**Fix.** The caller of `TypeConverter` chooses the default length. `bit`, the other type with such a default, is not supported.

**Cost.** None. A stored default or CHECK keeps its `::bpchar(1)` until it is created again.

**Test.** `sql/compatible/typed_character_literal.test`, which also runs on PostgreSQL. It failed before the fix.
