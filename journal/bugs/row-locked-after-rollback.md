# A row was still locked after an acknowledged ROLLBACK

**Found by** an independent model tester of recorded histories.

**Symptom.** With 0.4 s of packet loss, `SKIP LOCKED` on another node left out a row whose holder had already rolled back.

**Cause.** A release was awaited for 100 ms, which is less than one TCP retransmission.

**Fix.** `ROLLBACK`, `ROLLBACK TO` and `COMMIT` wait for all releases of their transaction, including those of an earlier error.
The error itself still waits only 100 ms, so that a timeout or a cancellation is prompt. Another model tester showed that no
`ROLLBACK` follows a failed implicit block, so its other errors wait too.

**Cost.** Those commands take up to 10 s if a partition with one of their locks is unavailable.

**Test.** `RowLockFaultTest.endOfABlockWaitsForALateRelease` and `failedImplicitBlockWaitsForALateRelease`, which
failed before their fixes.
