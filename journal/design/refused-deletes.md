# The round trips of a refused delete

## Problem

On 48 machines a refused delete took 141 ms, three times as long as that of a task with its children. A trace in the simulator, with 24 nodes, showed these serial round trips:

| Step of a workspace with an invoice | Before | Now |
|---|--:|--:|
| The tree search meets the invoice's entry | 1 | 1 |
| An optimistic commit, which that entry must fail | 2 | |
| The second attempt searches the tree again | 1 | |
| The lock of the root | 2 | Beside the next |
| The invoice's entry and row | 2.5 | 2.5 |
| The lock of the invoice, which waits for its writer | 2 | 2 |
| The second read of both rows | 1 | Beside the previous |
| The release | 1 | 1 |
| **In all** | **12.5** | **6.5** |

A table without a tree search went from 10.5 to 7.5, and a blocker two levels down from 13 to 12. On 48 machines, in one run, the p50 was then 57 ms, beside 45 for a task.

The probe needs the root's lock only to accept a delete. A refusal rests on two reads of each row, and all first reads still precede all second ones.

| Rejected, by reasoning | Why |
|---|---|
| No lock of the root | A transaction that has locked the workspace, and then deletes its invoices, would no longer make the delete wait and succeed |
| Testing the blocker's lock without taking it, to save the release | That response has no value, so beside the second read it would miss a reference that has just changed |
| An early probe for deep blockers too | NO ACTION references inside the tree look like blockers, so those deletes would walk it twice |

A delete that follows the removal of its last blocker meets a stale entry. It pays for the early probe, which overlaps the lock, and saves the failed commit.
