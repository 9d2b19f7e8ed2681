# Lost row locks hid the table lock that had ended them

**Found by** `TableLockFaultTest.lockCoversABufferedInsertOnANodeThatMissedIt`, once [each job saved its image](abandoned-column-left-its-values-to-the-next.md). That fix was undone for it at first, and then restored.

**Symptom.** A block on a node that had missed a `LOCK TABLE` got 40001 with "has lost its row locks", and not with the table's name. No row was wrong.

**Cause.** A race, which the test's timing had hidden: 2 of 12 cluster seeds gave that text. A leader tested the lock token before its fence, so the answer depended on whether the gateway had the new catalog when its commit failed.

**Fix.** A leader that finds the locks lost tells a sender that is behind so first. The repetition under the new catalog names the table, or loses on the token again. All of 40 seeds now name the table, and the test is unchanged.

**Cost.** One more round trip for such a commit, which fails in either case.
