# A checkpoint with a prepared wide row could not be decoded

**Found by** a model developer, in the simulator, while reproducing a slow commit. No release has the bug.

**Symptom.** A follower that installed a snapshot stopped with `IndexOutOfBoundsException` in `PartitionState`. A checkpoint has the same encoding.

**Cause.** Since 472f2716, the writer of a partition's state keeps arrays of 64 KiB or more by reference, and its size omits them. `PreparedContent` computed its length prefix from that size,
so the prefix was too short whenever a replica held such a row decoded, as a leader does.

**Fix.** The writer computes length prefixes itself (`finishLengthPrefix`), for both codecs that have one. The format is unchanged.

**Cost.** None.

**Test.** `PreparedContentTest`, `SlowLinkCommitTest.commitOfWideRowsIsAtomic`.
