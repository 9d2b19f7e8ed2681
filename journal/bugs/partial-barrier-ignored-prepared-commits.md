# A query missed an insert that was acknowledged before it began

- **Found by:** A model's review of the design, with a scripted reproduction: 4 of 100 queries on 24 simulated nodes.
- **Symptom:** After two restarts, a query omitted an acknowledged write (I6), or showed a write without one that had preceded it (I19).
- **Cause:** A partial barrier took the highest clock of its own partitions, and then treated no version there as uncertain. A commit that was prepared in one of them could have a higher timestamp from a participant outside the barrier, with its outcome still on the way. The rows of covered entries were read in the same way.
- **Fix:** A vote up to the barrier's timestamp stayed uncertain, so such a query restarted.
- **Test:** The scenario `SNAPSHOTS`. Seeds 31, 34, 58, 121, 123 and 134 of the first 150 failed without the fix.

## What the checker needed

Its first four versions passed about 400 seeds on the faulty code with one failure, and did not even notice the removal of all validation.

| Version | Why it found nothing |
|---|---|
| Calls delayed at the server | The frame had already raised the server's clock. Reads must be delayed on their sender |
| Each writer kept its gateway | That node's clock ordered its writes. A writer now reconnects for each one |
| Outcomes delayed by blocking links | Lost frames stalled the writers for 1 to 3 s, so most queries met no write. Links are now delayed |
| All kinds of write in every seed | Commits of several partitions spread the clocks within a few ms. Some seeds now mostly update single rows |
