# SIGTERM left advisory locks held

- **Found by:** An independent model tester (fixes of advisory locks).
- **Symptom:** After SIGTERM, the keys of idle sessions that once had 40003 stayed held until the node restarted: 5 of 5, against 0 of 5 in release 0.2.0. Without 40003, 164 of 500 did.
- **Cause:** A release erases the stored holder in the background, and the shutdown did not wait for that. After 40003 the erasure takes one more request, so it always came too late. Sessions in a transaction were closed only as the event loops stopped.
- **Fix:** After handing over its leaderships, the node closes its remaining sessions and waits for their erasures.
- **Cost:** A node with advisory locks that cannot reach a quorum, or whose schema change is still running after 40003, exits 5 s later and logs a warning. Those locks last as a failed node's do. A statement that is still running has more time to be cancelled, as after any disconnection.
- **Open in 0.3.0:** An erasure that fails in an outage is not repeated (`AdvisoryLockTest.shutdownFreesLocksThatWereReleasedDuringAnOutage`). A retry for each key was reverted, because 90,000 of them stalled a 512 MB node for a minute. Even without it, 105,000 exhaust that heap (`erasuresOfAClosedSessionHaveAConcurrencyLimit`). Both need a bounded queue that an unavailable partition cannot block. Holders of an earlier run, or of a failed acquisition, stay stored until a successor replaces them.
- **Test:** `AdvisoryLockTest.shutdownFreesTheLocksOfClosedSessions` and `shutdownEndsAlthoughALockCannotBeErased`.

**Resolved after 0.3.0.** Erasures now go through one bounded, retried queue. See [memory accounts](../design/memory-accounts.md).
