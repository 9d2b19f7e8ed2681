# Some large floats were printed with other digits than in PostgreSQL

**Found by** an independent model tester of SQL results.

**Symptom.** `2e23::float8` gave `2e+23` instead of `1.9999999999999998e+23`, and `33554448::real` gave `3.355445e+07` instead of `3.3554448e+07`. Both texts read back as the same value.

**Cause.** The JDK's shortest text can lie exactly halfway to an adjacent float, if that rounds to the value. PostgreSQL's does not.

**Fix.** `FloatCodec` adds digits until the text is no midpoint. On 666,222 values around powers of two, the sums of the texts' values and lengths equal PostgreSQL's.

**Cost.** One exact subtraction for each printed `real` from 2^24 and `double precision` from 2^53. An index on the text of such a value has another key.

**Test.** `float_digits.test`, which failed before the fix.
