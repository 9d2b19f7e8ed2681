# A large commit over a slow link can fail

**Found by** a model developer (cascades), who saw 40001 and 40003 in release 0.2.0 too. **Open.**

**Symptom.** On three simulated nodes with links of 8 Mbit/s, four of five inserts of 400 rows of 10 kB got 40001 after 33 to 37 s. Five of one row of 4 MB succeeded, in 5 to 24 s.

**Cause.** Prepares and log entries are sent whole, and heartbeats wait behind them. The log shows links that go down and up throughout, and the commit ends with an overdue vote.

**No fix was attempted.** It needs fragments for all large messages, as snapshots have, or timeouts that follow a link's progress. Either changes failure detection for every request.

**The limit.** With five seeds each, that insert succeeded once at 8 Mbit/s, and always at 16, 32, 50 and 100 Mbit/s. The manual states it under degraded nodes.

**Test.** `SlowLinkCommitTest.largeCommitSucceeds` is expected to fail.
