# `ANY` and `ALL` failed on a date after the last timestamp

**Found by** a model, in a comparison with PostgreSQL.

**Symptom.** `localtimestamp = ANY (ARRAY[date '5000000-01-01'])` gave 22008.

**Cause.** The array got the ordinary cast to the type of the comparison. Only scalar operands got the saturating one.

**Fix.** Each element gets the saturating cast, so such a value sorts just before infinity.

**Tests.** `SessionCompatibilityTest.comparesATimestampWithAnArrayOfLaterDates` and `laterArrayElementsSortBetweenTheLastTimestampAndInfinity` failed before the fix.
