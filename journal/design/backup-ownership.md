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

## Limit

Of two copies that start from the same state, the first to archive keeps the backup, and that may be the clone. The other warns, and nothing that was listed is lost.
