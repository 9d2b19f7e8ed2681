# A stopping node waited for a backup destination that hangs

## Symptom

With an S3 endpoint that accepts connections and never answers, SIGTERM ended the node after 25 s with exit status 70, and without closing its storage.

## Cause

Closing the runtime waits for its worker threads, and one was inside the S3 call. Neither `HttpURLConnection` nor a file on a dead NFS server can be interrupted.

## Fix

`AbortableStores` runs each call on a daemon thread, and fails the waiting workers when the node closes. An abandoned write is harmless for the same reason as one at a crash: no index leads to it.
Not waiting for the workers at all was rejected, because others use RocksDB, which closes next.

`ContinuousBackupTest.nodeStopsCleanlyWhileTheDestinationHangs` fails without the fix.
