# CASE and NULLIF refused a volatile subject that is compared in several types

**Found by** an independent model tester of the SQL fixes.

**Symptom.** `CASE (random() * 3)::int WHEN 1 THEN ... WHEN 2.0 THEN ... END` gave 0A000. Release 0.2.0 accepted it.

**Cause.** PostgreSQL compares the subject with each candidate in the type of that pair. The fix that introduced this rule copied the subject into each comparison
if the types differed, and had to refuse a subject that it could not copy.

**Fix.** `BoundSimpleCase` evaluates the subject once, and each branch converts that value. The second form and its limit on copies are gone.
The conversions are operands, so an index on a comparison of a date with a `timestamptz` is still refused as not immutable.

**Cost.** A one-element array for each evaluation.

**Test.** `case_subject.test`, which also runs on PostgreSQL, and gave 0A000 twice before the fix.
