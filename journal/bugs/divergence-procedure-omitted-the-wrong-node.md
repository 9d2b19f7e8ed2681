# The procedure for diverged replicas could omit the wrong node

## Symptom

An independent model tester reverted one of three nodes with its restart record, and followed the manual. In all four runs two nodes logged "leads with", and each message named the other, so both fitted step 2.
Omitting the node that had been down gave a dump of the second history. After omitting the other, the rolled-back node discarded its store, and the dump failed.

## Cause

The step assumed that the returning node only follows. It can also win elections with the first history, and the node that shares the second history then logs the message.

## Fix

The step names the node that was down while the rolled-back node served. The latter logs its id. The old rule remains for a rollback that no peer can prove.

## Test

Only the manual changed. On real processes, the new choice gave a dump of one history in three of three runs, one for each rolled-back node.
