# A slow commit never got its cascade permit

**Found by** two independent model testers of the fixes of admission.

**Symptom.** Over a slow link, a large commit that deleted rows with many children got 40001 after about a minute, or repeated until it was cancelled. Release 0.2.0 committed it.

**Cause.** The leader voted no while it estimated the cascade or awaited a permit, and the gateway polled by sending the whole commit again. A commit that outlasts its first call is
answered only through its repetition, which said "already aborted". The gateway took that for an overdue vote, and gave up after 30 s. The leader also forgot a permit between slow attempts.

**Failed attempt.** The leader kept a permit for twice the interval of the attempts, up to 60 s. The delete still failed in four of five runs.

**Fix.** The vote waits for the estimate, and takes a free permit at once, so the commit is sent once, as in 0.2.0. If none is free, the gateway waits with small requests, holds the permit
itself, and sends the commit a second time. A repetition gets the reason of that refusal. The wait counts towards no retry timeout: before, unrelated DDL ended it with 40001 after 60 s.

**Cost.** A delete holds its commit locks during the estimate, for at most 4 s, and cannot be cancelled meanwhile. The estimate has a request of its own that waits for no lock. Version 4 has one more field in a prepare.

**Test.** `CascadePermitTest.slowCommitIsSentOnce`, `slowCommitWaitsForAPermit`, `waitForAPermitDoesNotCountTowardsTheTimeoutOfCatalogRetries` and `waitingDeleteIsNotSentAgainAndOutlastsSchemaChanges`. They replace the unit tests of the leader's idle timeout, which no longer exists.
