# With one slow link, unrelated DDL starved certain snapshots

- **Found by:** An independent model tester (fixes of dumps and snapshots).
- **Symptom:** With one link delayed by 100 ms and a pause of 1 s between `CREATE TABLE` statements, REPEATABLE READ and long scans gave 40001 after 64 s, and a dump took 89 s.
- **Cause:** The probe rounds and the wait that [protect writers](snapshot-barriers-stall-writes.md) belonged to one attempt, and so to one catalog version. Each new version repeated them.
- **Fix:** The probe rounds ignore the fence. If a fence refuses the barrier, the statement's next attempt opens its barrier at once, with the measured duration of a round. Both barrier rounds are fenced as before, so no answer changes.
- **Rejected without a trial:** Barrier rounds without a fence, because a dump's snapshot must hold no write of a later catalog version.
- **Measured:** One run of each case on a shared machine. In the case above the longest wait was 7.6 s, and the dump took 7.9 s. With a delay of 20 ms and consecutive DDL, the longest wait fell from 25.5 s to 1.5 s.
- **Cost:** The repeated barriers are outside the common period, so during DDL they delay more commits; that was not measured. A snapshot still needs a catalog version that lasts for two rounds.
- **Test:** `SnapshotBarrierTest.unrelatedDdlStarvesNoReaderOfASlowPartition`.
