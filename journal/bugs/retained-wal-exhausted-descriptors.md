# The log for an absent node used up the descriptors

Found by an independent model tester.

**How it showed.** With one node down, a peer with `--memory 6G`, a limit of 1,024 descriptors and 440 sessions halted with status 70 after 1.9 GB of writes.

**Cause.** `SegmentFiles` kept every segment open, up to 2,048 of them, and a restart opened them all.

**Fix.** Only the newest segment and the 16 that were read last are open. The same node now runs with 620 segments. The tester suspected a sibling, which a test confirmed: each received replica is an SST file that RocksDB keeps open. Below a limit of 16,384, `max_open_files` is now half of the reserved descriptors.

**Cost.** A catch-up opens a segment when it enters it, without a sync. Under a low limit, a read of a closed SST file is a miss. Neither was timed.

**Test.** `WriteAheadLogTest.retainedSegmentsHoldNoOpenFile`, `RocksStorageTest.filesBeyondTheOpenFileLimitAreClosedAndStillRead`.
