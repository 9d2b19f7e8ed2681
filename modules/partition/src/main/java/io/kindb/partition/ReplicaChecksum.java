package io.kindb.partition;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.state.LogBlocks;
import io.kindb.partition.state.StaleEntryStore;
import io.kindb.replication.Replica;
import io.kindb.runtime.Promise;
import io.kindb.storage.StorageSnapshot;

/** The hash of a replica's whole state at one log index, for the comparison of replicas. */
record ReplicaChecksum(long id, Promise<PartitionResponse> response) {
  /** Captures the state now, and hashes it on a worker thread. */
  static ReplicaChecksum start(long id, long proposalId, Replica replica, byte[] serializedState) {
    StorageSnapshot snapshot = replica.getStorage().createSnapshot(replica.getGroupId());
    int partitionId = replica.getGroupId();
    Promise<Long> value =
        replica
            .getEventLoop()
            .executeBlocking(() -> computeHash(partitionId, serializedState, snapshot));
    return new ReplicaChecksum(
        id,
        value
            .andFinally(snapshot::close)
            .map(hash -> new PartitionResponse.Checksum(hash, proposalId)));
  }

  private static long computeHash(
      int partitionId, byte[] serializedState, StorageSnapshot snapshot) {
    HashStream64 hash = Hashing.komihash5_0().hashStream().putByteArray(serializedState);
    // Relation 0 belongs to the replication layer. Each replica has its own blocks of the change
    // log.
    snapshot.scan(
        Keys.createRelationPrefix(partitionId, 1),
        LogBlocks.createPrefix(partitionId),
        false,
        (key, value) -> {
          if (!StaleEntryStore.isSpillKey(key)) {
            hash.putByteArray(key).putByteArray(value);
          }
          return true;
        });
    return hash.getAsLong();
  }
}
