# A refused Parse kept the previous unnamed statement

- **Found by:** An independent model tester (fixes of client input).
- **Symptom:** A client pipelined Parse, Sync, Bind, Execute and Sync. The Parse was refused for its size or for memory, and the Execute committed the previous unnamed `UPDATE` again.
- **Cause:** The decoder skips a refused message, so the session never saw the Parse.
- **Fix:** `QueryProcessor` closes the unnamed statement after any refused Parse.
- **Cost:** The name is not decoded, so the refusal of a named Parse closes the unnamed statement too. Its next Bind gives 26000.
- **Test:** `QueryProtocolTest.rejectedParseClosesTheUnnamedStatement`.
