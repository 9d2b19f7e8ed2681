# An intact store of format 1 could be taken for a copy

- **Found by:** CI, once, in `StoreIdentityTest.storeOfVersion1IsCompleteButItsCopyIsSuspected`. No release had this bug.
- **Symptom:** The first boot suspected a restore, which suspends the store's replicas.
- **Cause:** A stamp that is older than its directory counts as a hard link. The stamp of format 1 is the salt file, which is written to a temporary file before its directory exists. Its birth time counts only if a clock tick falls between its creation and its write, so the failure was rare.
- **Fix:** The age counts only for empty stamps. The fingerprint of a file with content is its change time, which any link changes. The fix has no cost.
- **Test:** `StoreIdentityTest.saltOfVersion1MayBeOlderThanItsDirectory` fails without it. `copyOfHardLinksOfVersion1IsSuspectedWithoutItsOriginal` shows that copies are still detected.
