# A lock holder delayed a cascade by 5 s at each level

**Found by** independent model testers of cascades and of overload.

**Symptom.** One idle transaction that had locked a thread of 25 comments made its cascade take 103 s.

**Cause.** Each step started its own timer of 5 s, and removed the holder from one partition only.

**Failed attempt.** A holder lost its locks once both its transaction and the cascade were 5 s old, or 200 ms and 45 s. The waits of 200 ms added up if new transactions kept
locking the next level of a chain: a model tester found 1,564 of 2,000 rows left after 65 s. And an old cascade broke a lock without having waited, although 0.2.0 promises a wait of 5 s.

**Fix.** Each loop keeps the total time for which a cascade has waited for locks, and steps carry it to the next level. No lock breaks before that total is 5 s. From then on, holders
older than 5 s are removed. At a total of 15 s, or an age of 45 s, all are. A single limit of 5 s would make one idle holder fail every short transaction that the cascade meets later.

That a healthy holder loses its locks after 5 s is no bug. The delete has committed, so an unlimited wait would break the 60 s, and 0.2.0 documents the limit.
An expected failure that required the wait contradicted `cascadeBreaksTheLockOfAnIdleHolder`, and was replaced by the last test below.

**Cost.** A cascade that has used up its total gives 40001 even to a short transaction on its rows. Version 4 has one more field in a request for steps; during a rolling upgrade each loop counts by itself.
A SET NULL that needs a transaction waits up to 5 s more.

**Test.** In `RowLockFaultTest`: `holdersOnAllLevelsOfACascadeShareOneDeadline`, `successiveHoldersDoNotExtendTheDeadlineOfACascade`,
`shortHoldersDoNotExtendTheDeadlineOfADeepCascade` and `oldCascadeWaitsFiveSecondsForItsFirstHolder`.
