# Keys with equal hash codes blocked the event loop

**Found by** a model developer, by reading every operator.

**Symptom.** `count(DISTINCT g * 4294967297)` over 60,000 rows exceeded a timeout of 6 s, and blocked the loop for 2.3 s at a time.

**Cause.** These numbers have one hash code. A key was a list, which has no order, so the hash table searched them linearly.

**Fix.** Keys are comparable, so the table keeps them in a tree. The query takes 0.2 s.

**Test.** `HashKeysTest` failed before the fix.
