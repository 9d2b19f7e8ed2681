# A postponed leadership transfer never happened

- **Found by:** An independent model tester, who read [that change](transfer-ended-a-young-snapshot.md) before its release.
- **Symptoms:** One client truncated a table about once a second, and another ran REPEATABLE READ reports. A restarted node then led 0 of its 16 partitions after 70 s, against 16 after 10 s in release 0.4.0.
  And after SIGTERM a node exited as a leader, so that another node's transaction lost its row locks, in two of two stops.
- **Causes:** The 5 s of the delay began again unless attempts followed within 1.5 s, but a preferred leader asks for a group once in about 8 s. A stopping node gave up its handovers after 4 s.
- **Fix:** The leader repeats a postponed transfer at each tick. The timeout of the handovers is the longest delay plus 2 s.
- **Cost:** A stop takes up to 3 s longer. Its waits add up to 22.3 s at most. A transfer goes to the node that was chosen up to 5 s earlier, and a degraded node keeps such a partition for those 5 s.
- **Test:** `PostponedTransferTest`.
