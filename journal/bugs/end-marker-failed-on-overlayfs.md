# The end marker failed on overlayfs

**Found by** an independent model tester (fixes of recovery). No release had this bug.

**Symptom.** A store in a lower layer, as in a container image, halted at every start with "Invalid cross-device link". A store on an overlay of two file systems counted as restored after a remount.

**Cause.** The [end marker](truncated-wal-votes.md) is a directory. Overlayfs does not rename a directory of a lower layer, and may give a directory another inode number at each mount.

**Fix.** Each start creates a new marker, and then deletes the old one. Two markers, which a crash in between leaves, are valid if both are originals. A marker's id is its birth time alone.

**Cost.** A few more syncs at a start. Without birth times the id is still the inode number, so a remount that changes it counts as a restore.

**Test.** `StoreIdentityTest.bootRenamesNoMarkerOfAnEarlierBoot`, `FileSystemDiskTest.stampIdWithBirthTimeIsIndependentOfTheInodeNumber`.
