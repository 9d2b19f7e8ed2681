package io.kindb.partition;

import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the committed commands that the followers of one event loop have not applied yet. Nothing
 * reads from a follower, and commands that are applied together share their cache misses.
 */
final class FollowerBacklog {
  /** Bounds the time for which {@link #applyAll} occupies the event loop. */
  private static final int MAX_SIZE_BYTES = 96 << 10;

  private final List<PartitionReplica> replicas = new ArrayList<>();
  private int sizeBytes;

  /** Registers a replica that defers its first command. */
  void addReplica(PartitionReplica replica) {
    replicas.add(replica);
  }

  void addCommandBytes(int byteCount) {
    sizeBytes += byteCount;
    if (sizeBytes > MAX_SIZE_BYTES) {
      applyAll();
    }
  }

  void applyAll() {
    replicas.forEach(PartitionReplica::applyDeferredCommands);
    replicas.clear();
    sizeBytes = 0;
  }
}
