# A destination that hung blocked the next backup

## Symptom

An independent model tester froze a directory destination during a base, as a hard NFS mount does without its server. `backup stop --force` ended that backup.
`backup start` with another URL then had no result after 75 s, and no error. The status only said that the base was incomplete.

## Cause

A node runs four base uploads at a time, and a call to such a file system never returns. The coordinator abandoned its own calls at the stop, but the hung uploads kept counting in `TaskTable`.

## Fix

`TaskTable` counts the running tasks of each URL. Counting them for each chain would also let the same URL start again after a lazy unmount.
It was rejected, because after each gap the old uploads would run beside the new ones, with twice the memory. That URL still needs the calls to end, or a restart of the node.

Cost: each abandoned URL keeps up to eight tasks, with their buffers and storage snapshots, until it answers.

## Test

`TaskTableTest.uploadToAnotherUrlStartsBesideHungUploads`. With the frozen file system, the second `start` now succeeds.
