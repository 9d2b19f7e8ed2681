# A repeated waiter lost its snapshot at a row's new key

- **Found by:** `RowLockRecheckTest.repeatedWaiterFindsAnUpdatedRow`, after an unrelated log entry had shifted its timing.
- **Symptom:** An `UPDATE` by a UNIQUE column waited for a primary-key update, and a column was added meanwhile. If it ran again just as the holder committed, it got 40001.
- **Cause:** The index led it to the row's new partition, whose clock it had not observed. The commit was uncertain there, which moved the snapshot.
- **Fix:** Once all targets have been read and validated, a repetition at that timestamp has no uncertainty, and keeps only those targets.
- **Rejected:** Ignoring only the uncertainty. The validation would have moved the snapshot instead, and without both, a slow clock could add a target.
- **Cost:** None.
- **Test:** That one, unchanged. `RepeatedSelectionTest` scripts the row that a slow clock would add.
