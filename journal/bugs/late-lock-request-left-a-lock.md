# A late copy of a refused lock request left a lock

- **Found by:** The simulator, at seed 223553 of 9cae0314.
- **Symptom:** Two transfers never ended. One was the victim of 1,450 deadlocks in a row.
- **Cause:** The router repeats a slow request. One copy of a request that does not wait was answered `BUSY`, and a later copy was granted. The gateway sent releases only to partitions where it knew of a lock, so the victim kept this one through every retry.
- **Fix:** `TransactionLocks` also sends a release to each partition that has answered without a lock since the mark. The release makes still later copies obsolete. The end of a transaction sends it too; at first it did not, which a model reading the fix noticed, and the lock outlasted the `COMMIT` until the leader's next query.
- **Rejected:** Remembering refused numbers at the leader. Two copies can run at once, and the answer that the gateway gets may be the earlier one.
- **Cost:** One more message for each such partition after a rollback, retry or commit. Until then the transaction can hold a lock on a row that it has skipped.
- **Test:** `DelayedLockRequestTest`. The seed passes with this change alone.
