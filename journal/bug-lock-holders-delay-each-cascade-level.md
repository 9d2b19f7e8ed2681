# A lock holder delayed a cascade by 5 s at each level

**Found by** independent model testers of cascades and of overload.

**Symptom.** One idle transaction that had locked a thread of 25 comments made its cascade take 103 s.

**Cause.** Each step started its own timer of 5 s, and removed the holder from one partition only.

**Fix.** A holder loses its locks once both its transaction and the cascade are 5 s old, which is the same instant at every level.
A single deadline from the commit would make a large cascade break every short transaction that it meets. So that new holders
cannot add up either, a cascade older than 45 s waits only for transactions younger than 200 ms.

**Cost.** A transaction older than 5 s gets no further wait from a cascade of that age, even if it has just locked the row.

**Test.** `RowLockFaultTest.holdersOnAllLevelsOfACascadeShareOneDeadline` and `successiveHoldersDoNotExtendTheDeadlineOfACascade`;
both failed before the fix.

**Still open.** The waits of 200 ms add up if new transactions keep locking the next level of a chain. A model tester found 1,564 of
2,000 rows left after 65 s. `shortHoldersDoNotExtendTheDeadlineOfADeepCascade` is an expected failure.
