# A literal that is compared twice was parsed only as the first type

**Found by** an independent model tester (clients, and another in queries).

**Symptom.** `DELETE ... WHERE room = 7 AND '2024-03-01 12:00' BETWEEN starts_on AND ends_at` also deleted a row that had ended at
09:00. The literal had become a date for both comparisons.

**Cause.** A shared plan replaces a literal with a parameter. A parameter has one type and its second use is a cast, while a literal
is parsed again for each use. Nothing checked that the replacement kept the meaning.

**Fix.** A parameter that stands for a literal stays untyped at each use, and a second type makes the shared plan fail, so the original
text is planned. This covers every rewrite that copies an operand, without a list of them.

The same assumption was in stored expressions, where a `timestamptz` literal is converted to UTC once. With
`CHECK ('2024-05-01 12:00' BETWEEN starts AND due)` one text served a `timestamp` and a `timestamptz`. Such a predicate is now stored as its
separate comparisons.

**Cost.** A statement with such a literal is planned for each distinct text.

**Test.** `sql/compatible/literal_with_several_types.test`, which also runs on PostgreSQL. It failed before the fix in both protocols.
