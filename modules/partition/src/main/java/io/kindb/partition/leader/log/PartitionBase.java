package io.kindb.partition.leader.log;

import io.kindb.storage.StorageSnapshot;

/**
 * A partition after exactly its entries up to {@code timestamp}. The owner must close {@code
 * storage}.
 *
 * @param state a value of {@link io.kindb.partition.state.PartitionState#serializeForBackup}
 */
public record PartitionBase(long timestamp, byte[] state, StorageSnapshot storage) {}
