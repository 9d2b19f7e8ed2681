# A repair in two sets of partitions omitted rows

- **Found by:** An independent model tester (recovery), as a lead from the code.
- **Symptom:** Two of four simulated nodes with 1,024 unreplicated partitions lost `ADD PRIMARY KEY`, and a later schema change waited for one of them. The repair silently omitted up to 9 of 100 rows that it could have restored.
- **Cause:** A partition records its incomplete relations when a rollout reaches it. The repair read some fences before that, so it ran twice. Each run copies rows only between its own partitions.
- **Fix:** Once any fence awaits a repair, the repair reads all fences again, and itself installs the current version in each partition that has lost versions. A restore during that step invalidates the attempt.
- **Rejected:** Waiting for the rollout. Its job may be waiting for a cascade that awaits the repair.
- **Cost:** One more broadcast before a repair. A node that loses the rewrite only after a repair has ended still forms a separate set.
- **Test:** `LostBackfillTest.repairDuringARolloutRestoresTheRowsThatMovedBetweenDamagedPartitions` failed with two of its six seeds. Nine attempts on three real nodes did not hit the race.
