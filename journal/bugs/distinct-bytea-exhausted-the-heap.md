# DISTINCT over bytea values exhausted the heap

**Found by** an independent model tester of the memory fixes.

**Symptom.** `SELECT DISTINCT body` over 30,000 `bytea` values of 10 kB ended a 512 MB node. UNION and EXCEPT did too.

**Cause.** A regression of the fix that makes `Distinct` reserve its keys instead of whole rows. The hash key of a `bytea` is a `ByteBuffer`, which `HeapSizes` counted as a boxed number.
The computed keys of a hash join had the same gap.

**Fix.** `HeapSizes` counts a buffer's capacity.

**Cost.** None.

**Test.** The `bytea` case of `RefusedRowsTest.refusesRetainedValuesBeyondTheShare`, which was not refused before the fix.
