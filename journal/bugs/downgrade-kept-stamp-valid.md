# A restore after a return to 0.2.0 lost acknowledged writes

**Found by** an independent model tester (fixes of recovery). No release had this bug.

**Symptom.** A node was upgraded, copied and returned to 0.2.0. When the copy was restored with `rsync`, the node gave no warning, and a count of 200 acknowledged rows gave 100.

**Cause.** The [fix for hard links](rollback-passes-as-restart.md) had made the stamp a directory. 0.2.0 deletes only stamps that are files, so the copy's stamp stayed valid.

**Fix.** The stamp is a file again. The end marker stays a directory, and reveals a copy of hard links.

**Cost.** One more write and sync every 10 s, which invalidates the links of the old stamp.

**Test.** `StoreIdentityTest.restoreAfterABootOfThePreviousReleaseIsSuspected`. `copyOfHardLinksIsSuspected` covers the earlier fix.
