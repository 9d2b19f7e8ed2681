# A copied store stopped partitions that were shrinking to two replicas

**Found by** an independent model tester (operator's tools).

**Symptom.** A node's directory was moved with `cp -a` during the moves of `kindb configure --replicas 2`. Eight of 128 partitions then did not answer although all nodes ran, until `assume-complete`. No row was lost.

**Cause.** The leader removed one voter while the node was down, so the copy could no longer get the reports of its old voters, and needed a leader that a majority without it confirms.
When its link came up, `MembershipPlanner` counted it as reachable, and appended a configuration of the leader and the copy, which has no such majority.

**Fix.** Outside a joint configuration, a removal waits until a majority of the remaining voters has accepted an append since their links came up. That only postpones a step; `RestoreGuard` and the quorums are unchanged.

**Cost.** A removal can wait for one more round trip after a restart or an election.

**Still open.** The leader can append that configuration before it detects that the node is down. The copy then needs `assume-complete`. Accepting fewer reports would weaken the protection against lost writes, and was not tried.

**Tests.** `LostWritesTest.copyRejoinsAGroupThatShrinksToTwoVoters` failed before the fix. `copyRejoinsAGroupThatShrankBeforeItsFailureWasDetected` is expected to fail.
