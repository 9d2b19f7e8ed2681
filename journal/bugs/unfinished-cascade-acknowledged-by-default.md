# By default, a long cascade was acknowledged before its end

**Found by** an independent model tester who reviewed the journal and the documented differences.

**Symptom.** The delete of a chain of 200,000 rows succeeded after 60 s, and rows were still readable 60 s later.

**Cause.** The default `cascade_wait` was 60 s. Only a NOTICE, which drivers ignore, told that the cascade was unfinished.

**Fix.** The default is -1, no limit. A value that was set keeps its meaning. The cluster stores no limit as it stored the old
default, so no format changes.

**Cost.** A `DELETE` can take longer than 60 s, and waits through an outage of a partition that its cascade needs.
`statement_timeout` and a cancel request still end the wait, with the NOTICE.

**Test.** `CascadeAcknowledgementTest.defaultWaitHasNoLimit`, which failed before the fix.
