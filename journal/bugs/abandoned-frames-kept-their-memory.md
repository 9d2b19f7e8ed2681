# A subquery that stopped early kept its reservations

**Found by** an independent model tester (entries and operators).

**Symptom.** `EXISTS (SELECT FROM unnest(string_to_array(body, ' ')) ...)` got 54000 for 400 rows of 1,500 words on a 512 MB node.

**Cause.** The frame of a lateral input or recursive term was closed only after its last row, and it had begun to reserve the arguments of set-returning calls.

**Fix.** Closing a frame closes its descendants. A lateral join also closes those of its previous window of rows.

**Test.** `OperatorMemoryTest.subqueryThatStopsEarlyReleasesItsArguments` failed before the fix.
