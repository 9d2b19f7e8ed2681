# Who may change a backup

## Problem

Four bugs had one cause: the coordinator trusted its replicated state, and only some callers looked at the destination, where they compared only the cluster id. A copy of the cluster has that id, and a mount point accepts any write.

## Options

| Option | Verdict |
|---|---|
| End the backup when a node finds that its directory was copied | A moved directory looks the same and must continue, and a snapshot of a whole machine is not detected |
| A lock object, or conditional writes | A copy has the lock's token too, and NFS and S3 have no common conditional write |
| Refuse an index whose timestamp, from the hybrid clock, is later than the state's | The copy raised its own timestamp with every save, and a clock that is ahead passes any index |
| **The same with a counter** | Chosen. It grows only with an interval, after a check, by a random amount from 2^20 to 2^21. So two copies draw different names, and two steps of one always pass one step of the other. It continues the timestamps of 0.4.0, and needs no new field |

After its first index a coordinator accepts only its own names. Before, it also accepts an earlier leader's, by their content: at least the recorded ranges, and a known chain.

A refused backup stays running and warns, as with an unreachable destination. Storing a stop would have needed a field for the reason, and a deposed leader or a missing mount would end a healthy backup.

## What failed

The first version checked before each write and deletion, and listed each manifest's objects. The test that removes the mount at each call in turn broke it twice, both times with a stale index directory below the mount point:

- The mount vanished for the write of the index and returned for the deletion of the earlier ones, which left the real destination without any.
- It vanished after the check and stayed away, so the new index made the stale directory pass all later checks.

An index now counts only if one listing has it together with the checked one, and is otherwise removed.

## Cost

An idle interval has 7 listings by the coordinator instead of 2, and none by the other nodes instead of one each. Each chunk and each deletion has one more. These are counted from the code.

## A clone that archives first

The counter only tells who wrote last, so a clone that started before the original kept the backup. That needed evidence which a copy cannot have.

| Option | Verdict |
|---|---|
| A conflict stops both | The original finds the conflict only after the clone has appended its history. And any stale clone would stop the backup of production |
| The coordinator refuses if its own store is a copy | Moving one node would stop the backup whenever that node leads. The evidence also ends once the store has caught up, so a restart would erase it |
| The tokens of the original stores in the replicated state | A cluster of 0.4.0 has none, and a copy from before an upgrade is the likeliest clone |
| The serial number of the disk | It differs by platform, and containers often lack it |
| **A durable state in each store, which the members merge** | Chosen. A store becomes `COPY` if it [starts as one](restore-detection.md), even with `assume-complete`, or at another address, which reveals a copy of a whole volume. One `OWNER` among the members proves the cluster to be the original, and clears the others |

A cluster that was moved as a whole equals a clone whose original is down, so it stops too. The first table rejected that, but only the operator knows the difference. `kindb backup start --force` records the decision, and the range continues without a gap.

The counter had a second flaw. It grows with any backup, so a clone with a URL of its own could pass the original's counter, and then start at the original's URL. Each index now has an owner id.

**Cost.** While a cluster has or had a backup, its metadata leader sends each member a message every 5 s. A cluster whose nodes all change their addresses at once, such as a single container without a stable name, needs the forced start.
During an upgrade from 0.4.0 no states are merged, so a moved node that leads the metadata group delays the backup until the upgrade ends.

## Limit

A copy of whole volumes that runs at the same addresses, as in an isolated network, has exactly the inputs of the original after a power loss: the same files, the same addresses and the same destination. The original must continue then, so no rule can stop that clone.
It keeps the backup only if the original has not archived since the copy. The original then warns, and nothing that was listed is lost.
