# A restored sole voter served alone

**Found by** an independent model tester (operator's tools).

**Symptom.** A cluster grew from one node to three. The first node was restored from a copy from before the growth, and started alone. It logged the restore, yet gave stale rows and acknowledged a write that was lost later.

**Cause.** `RestoreGuard` waited for the other voters of the copy, and there were none.

**Fix.** A restored sole voter waits for a confirmed leader, or for `assume-complete`. Its disk is the same whether the cluster has grown since or the directory was only moved, so only the operator can tell.

**Cost.** A cluster with one node or one replica needs `assume-complete` after its directory is copied. So it does after `chown` on a file system without birth times, or whenever inode numbers change.

**What failed.** The first fix exempted copies at cluster version 3 or below, because 0.2.0 starts them without further steps. That kept the loss for every existing backup, so the exemption is gone.
Only `kindb cluster start` still opens such a copy by itself, and only if the cluster's directory has never had a second node: that is a restore of the whole cluster.
It cannot see a node that was joined with `kindb node` from another directory.

**Tests.** `LostWritesTest.restoredSoleVoterDoesNotLeadAGroupThatHasGrown` and its variant for version 3 failed before their fixes. `ReleasedDataTest` opens copies of one-node clusters.
