# Under clock skew, a snapshot contained writes that began after it

**Found by** an independent model tester of recorded histories.

**Symptom.** With one node's clock 10 ms ahead, REPEATABLE READ saw an update that was sent after its first statement had
returned, and sometimes not the update before that.

**Cause.** The snapshot took the highest clock of all partitions, but did not raise the others. Their commits got lower timestamps
until a message brought the higher clock.

**Fix.** A second round raises every clock before the first statement runs. One case remains open: of two successive writes that
both overlap the start of a snapshot, it can hold only the second. No further round closes that window, since each reaches the
partitions at different times: the first write commits above the timestamp on a node that has been reached, and the second below
it on one that has not. Closing it needs writers to wait, either for every snapshot in progress or for the clocks of all nodes.
Then one slow reader or dead node would stop all writes, so I did not build it.

**Cost.** One more round to all nodes at the start of a REPEATABLE READ transaction.

**Test.** `ClockSkewTest.repeatableReadSeesNoWriteThatFollowsItsFirstStatement`, which failed before the fix.
`snapshotHasNoWriteWithoutItsPredecessor` shows the open case.
