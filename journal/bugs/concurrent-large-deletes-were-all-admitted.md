# Large deletes that arrived together were all admitted

**Found by** an independent model tester of scale, and by a model reviewer of the journal. Six concurrent deletes of 500,000 rows took 115 s on a loaded machine.

**Cause.** Admission counted the cascades of one event loop, but every large cascade uses all nodes. It also saw only a row's children, so a workspace with 100 projects looked small.
After one small delete in a table, it admitted any number of such deletes at once.

**Fix.** A delete with many children gets a size estimate from a sample, and a large one waits for one of [the cluster's permits](../../docs/internals/scheduling.md#the-clusters-permits).
A burst of deletes of unknown size starts with two for each loop and table.
Counting the cascades whose steps a loop sees would need no request, but misses deletes that commit in the same instant. The existing retry was not used for the wait,
since it repeats the statement's checks, and ends with 40001 after 70 s.

With the fix, the six deletes returned after 55, 68, 98, 119, 129 and 138 s, at a load average of 81 on 32 cores. So two at a time can still exceed 60 s on overloaded CPUs.

A model tester then saw 13 deletes commit within 49 s on 16 overloaded nodes with four permits, after a node was killed. The first version gave up after 5 s without an estimate or an answer,
and lost its permits at leader changes. The timeouts are now longer, and permits outlast leaders. That run was not repeated.
On five nodes with two permits, under faults and a load average of 120, six cascades of 500,000 rows then took 13 to 83 s. A third delete still committed while a node was paused for 12 s. That run was not traced, but the simulator later repeated its result, with two permits held and each of five nodes paused for 12 s in turn:

| Beside the pause | The third delete committed |
|---|---|
| Nothing; it was already waiting, or began during the pause | 0 of 9 |
| Renewals took 3.5 s | 0 of 5 |
| The estimate's reads took 3.5 s | 4 of 4 |

So it asked for no permit at all: an estimate that had seen fewer than 1,024 steps at its timeout of 4 s counted as small. The first guesses, a lost renewal and a deposed leader of partition 1, did not show.
Now [an unfinished count is large](../design/weighted-cascade-permits.md), and a grant confirms the leadership. The test is `CascadePermitTest.thirdLargeDeleteWaitsWhileNodesAreSlowAndOneIsPaused`.

**Cost.** A large delete keeps its locks while it waits, and only `statement_timeout` limits that. Each permit is free again after 300 s.
At the start of a burst, a loop's third delete of unknown size in a table waits for one of the first two, for about 2 s at most. Version 4 has one more request and abort reason.

Later fixes concern [trees below few children](large-tree-below-few-children-got-no-permit.md), [failing nodes](orderly-stop-leaked-cascade-permits.md) and [slow commits](slow-commit-never-got-its-permit.md).

**Test.** `CascadePermitTest`, `CascadePermitTableTest` and `CascadeDeadlineTest.burstOfDeletesWithManyGrandchildrenIsDelayed`.
