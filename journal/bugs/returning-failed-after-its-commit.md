# Under LATIN1, a write answered 22P05 and had committed

**Found by** an independent model tester, minutes after client encodings were added.

**Symptom.** `DELETE ... RETURNING name` with a `€` in the row gave an error, and the delete and its cascade had taken effect.

**Cause.** An autocommit statement holds its rows until the commit, and they were converted only when they were sent.

**Fix.** The test of those rows before the commit, which existed for records and numeric arrays, also converts them. A binary result that cannot be converted is refused at Bind.

**Test.** `ClientEncodingTest.psqlExchangesLatin1`.
