# The dump of a line of 34 MB exhausted the heap of a 512 MB node

## Symptom

A test found it. The node exited with an OutOfMemoryError in `DumpTest`, in each of four runs. It had passed on an earlier commit, with almost no margin: with `-Xlog:gc`, release 0.4.0 also fills 204 MB of its 206 MB heap in that test. Both have 139 MB live before the buffer's last doubling.

## Cause

The buffer of the line doubled from 32 to 64 MiB, beside the two fields and the bytes of one: 147 MB of humongous arrays on a heap of 206 MB. The fields also stayed alive while the line was copied for sending.

## Fix

The buffer gets the size of the fields at once, and they are released before the send. By the same count the peak is 87 MB. It is still not reserved.

## Test

`DumpTest.restoresRowWhoseTextExceedsTheLineLimit`, in the order of its class.
