# A slow commit never got its cascade permit

**Found by** an independent model tester of the fixes of admission. It concerns a large commit over a slow link. In a unit test, attempts 8 and 9 s apart were all refused.

**Cause.** The leader forgot an estimate or permit after 5 s without an attempt. If sending the commit took longer, every attempt was refused as the first.

**Fix.** The leader remembers the last attempt for 60 s. After an expiry, the transaction's timeout is twice the interval of its attempts, up to 60 s.

**Cost.** Such a commit is sent at least three times. If it is cancelled, its permit is held for the longer timeout. Attempts more than 60 s apart are still refused.

**Test.** `CascadePermitsTest`.

**Still open.** A second independent model tester repeated the case with the fix. The delete still failed with 40001, after 52 to 57 s, in four of five runs. Release 0.2.0 succeeded in three of three.
