# A restart left the retained log on the disk

Found by an independent model tester.

**How it showed.** A node restarted while it kept 390 MB of log for an absent one. When space got short, writes got 53100 for good, although the store had a few megabytes.

**Cause.** Recovery made every old segment a spare, without the bound of a running node. Spares do not count as free, and a full disk has no writes that would reuse them.

**Fix.** A start deletes the surplus spares before it measures the disk.

**Cost.** That start deletes up to 1,024 files before it serves.

**Test.** `WalRetentionTest.restartDeletesTheRetainedWal`.
