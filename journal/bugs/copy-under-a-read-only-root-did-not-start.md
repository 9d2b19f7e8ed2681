# A copied volume under a read-only root did not start

**Found by** an independent model tester of [the sync of a copy](copied-store-was-never-synced.md), which caused it.

**Symptom.** A restored data directory was the mount point of its volume, on a squashfs root. Each start ended with status 70 and "cannot sync: Invalid argument".

**Cause.** The node also synced the parent directory. That was on squashfs, which has no `fsync`.

**Fix.** The parent is synced only if it is on the same device. A mount point's own entry is no part of the copy.

**Rejected.** Java reports `EINVAL` only as a localized message. Skipping a parent that the node cannot write would skip one in which root has made the copy.

**Test.** `FileSystemDiskTest.parentOfAMountPointIsNotSynced`. The real node now starts on that mount.
