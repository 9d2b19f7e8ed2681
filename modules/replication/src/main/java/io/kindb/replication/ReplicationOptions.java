package io.kindb.replication;

/**
 * The sizes and intervals of one node's replication.
 *
 * @param segmentSizeBytes the size of a WAL segment file
 * @param checkpointWalBytes the WAL growth that starts a checkpoint, which bounds replay at restart
 * @param checkpointIntervalMillis the longest time between checkpoints while the WAL grows
 * @param retainedWalBytes the most checkpointed WAL that is kept for followers that are behind, if
 *     the disk has space
 * @param heartbeatIntervalMillis the interval between heartbeats to each peer
 * @param failureTimeoutMillis the silence after which a peer is considered dead
 * @param snapshotChunkBytes the size of one snapshot chunk
 * @param maxConcurrentSnapshots the limit on outgoing and on incoming snapshots of each event loop
 */
public record ReplicationOptions(
    int segmentSizeBytes,
    long checkpointWalBytes,
    long checkpointIntervalMillis,
    long retainedWalBytes,
    long heartbeatIntervalMillis,
    long failureTimeoutMillis,
    int snapshotChunkBytes,
    int maxConcurrentSnapshots) {
  public static final ReplicationOptions DEFAULT =
      new ReplicationOptions(8 << 20, 64L << 20, 60_000, 256L << 20, 100, 700, 128 << 10, 4);

  public ReplicationOptions withWalLimits(long checkpointBytes, long retainedBytes) {
    return new ReplicationOptions(
        segmentSizeBytes,
        checkpointBytes,
        checkpointIntervalMillis,
        retainedBytes,
        heartbeatIntervalMillis,
        failureTimeoutMillis,
        snapshotChunkBytes,
        maxConcurrentSnapshots);
  }
}
