# A window, a wide result row and JSON exponents each stopped a node

**Found by** an independent model tester (stress).

**Symptom.** A running `array_agg` over 30,000 rows and a row with one 10 MB value in 30 columns ended a 1 GB node. 90 kB of JSON with 10,000 numbers `1e130000` blocked its loop for over 45 s.

**Cause.** The window stored each result in a row that its sorter retained. Nothing limited an encoded row, or the digits that exponents stand for.

**Fix.** The window emits copies, in batches of 256 kB of results. A result row is measured before it is buffered, and so before its write commits. `DigitCounter` limits the long numbers of one array or `jsonb` value, on input and output.

**Cost.** Two new limits, and a copy of each row for each window function.

**Tests.** `ValueMemoryTest.windowRetainsOnlyItsCurrentResults` and `refusesValueThatExpandsBeyondItsLimit` failed before the fix.

**Also found** by trying the new limits on real nodes: the first fix measured a result row by its heap, so `bytea` and non-ASCII text still ended a 512 MB node, and a cast from `text[]`
to `numeric[]` ended a 1 GB node. The row is now measured by its text, and array casts count digits. The same test has these cases.
