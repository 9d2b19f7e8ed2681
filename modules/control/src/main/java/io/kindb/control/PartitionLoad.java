package io.kindb.control;

import org.jspecify.annotations.Nullable;

/**
 * What a partition's leader has measured.
 *
 * @param operationsPerSecond the recent reads and commits of clients, or null if the leader is new
 * @param dataBytes the estimated disk space of its replica
 */
public record PartitionLoad(int partitionId, @Nullable Long operationsPerSecond, long dataBytes) {}
