# A large commit over a slow link failed

- **Found by:** A model developer (cascades), who saw 40001 and 40003 in release 0.2.0 too.
- **Symptom:** On three simulated nodes with links of 8 Mbit/s, four of five inserts of 400 rows of 10 kB got 40001 after 33 to 37 s.
- **Causes:** A participant that had voted began its recovery after a second, and so aborted the prepares that were still arriving. The gateway sent a prepare again after 3 s. Heartbeats waited behind large frames, so links went down.
- **Fix:** A prepare states the time that its transaction's rows need at 500 kB/s, up to 15 s, and both timeouts are that much longer. Each part of a frame of 16 KiB or more is a sign of life.
  Without the first, the inserts of 4 and of 400 rows both fail. Without the second, that of 4 rows does. Fragments for all large messages were not needed.
- **Measured:** All 56 simulated inserts succeeded: 4 and 8 MB in 1, 4 or 400 rows and 4 MB in 20,000, with and without a UNIQUE column, in four seeds. Those of 400 rows and 4 MB took 2.1 to 2.7 s, and single rows of 8 MB up to 20 s.
  Three real nodes shared one loopback link of 16 Mbit/s, in one run each. Release 0.4.0 gave 40001 after 43 and 49 s for 4 MB in 400 and in 4 rows, and links went down 225 times. With the fix they took 6 and 4 s, and no link went down.
- **Cost:** A field of the prepare, from cluster version 6. If a gateway that [shares no group with a participant](silent-gateway-kept-a-large-commits-locks.md) pauses or is cut off, its commit keeps its locks 2 s longer for each MB. A closed connection or a new leader still starts the recovery at once.
- **Limit:** A vote must arrive within 25 s. The estimate counts whole rows and index entries, but neither patches nor the old rows of a change log.
- **Test:** `SlowLinkCommitTest`.
