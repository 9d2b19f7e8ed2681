package io.kindb.backup.archive;

import org.jspecify.annotations.Nullable;

/**
 * Consecutive keys of one partition.
 *
 * @param state the partition's in-memory state in its first chunk, and otherwise null
 * @param pairs keys and values, each with its length
 */
public record BaseChunk(@Nullable State state, byte[] pairs) {
  /** The chunks of the partition contain exactly its entries up to {@code timestamp}. */
  public record State(long timestamp, byte[] serializedState) {}
}
