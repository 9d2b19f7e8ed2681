# Two mutations of the barriers' arbiters survived

**Found by** `scripts/test-mutations` at ee2b710b, which caught 151 of 153. Both had been caught at c6f06ae4.

**Cause.** `BarrierArbiterTest` takes 60 snapshots of one seed, and met the executions that these two rules guard by chance. Other changes had shifted the simulated timing. The rules themselves were unchanged.

**Fix.** The test takes 300 snapshots, of which the first 60 are the earlier ones. That catches `arbiter-timestamp`, but still not `arbiter-before-vote`.
So that one names a scripted test: a commit's timestamp must exceed one that was drawn while its exchange was pending.

**Test.** `HistoryHandoverTest.commitGetsItsTimestampAfterItsExchangeWithTheArbiter`.

**Wrong guess.** Its first version expected a call to an absent arbiter to wait for its timeout. That call fails at once, so the test delays the exchange by the arbiter's interval.
