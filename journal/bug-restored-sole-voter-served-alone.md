# A restored sole voter served alone

**Found by** an independent model tester (operator's tools).

**Symptom.** A cluster grew from one node to three. The first node was restored from a copy from before the growth, and started alone. It logged the restore, yet gave stale rows and acknowledged a write that was lost later.

**Cause.** `RestoreGuard` waited for the other voters of the copy, and there were none.

**Fix.** A restored sole voter waits for a confirmed leader, or for `assume-complete`. Its disk is the same whether the cluster has grown since or the directory was only moved, so only the operator can tell.

**Cost.** A cluster with one node or one replica needs `assume-complete` after its directory is copied. So it does after `chown` on a file system without birth times, or whenever inode numbers change.

**Open.** Release 0.2.0 documents that such a copy starts without further steps, and its data must keep opening. A copy at cluster version 3 or below therefore still serves at once.

**Tests.** `LostWritesTest.restoredSoleVoterDoesNotLeadAGroupThatHasGrown`. Its variant for version 3 is expected to fail.
