package io.kindb.storage;

/**
 * The state of one session's memory tier, and its reads since the start.
 *
 * @param tierHitCount the gets and scans that the memory tier has answered alone
 * @param tierMissCount those that it has passed to the store
 * @param loadCount the tasks that have read from the disk on a worker thread
 * @param readDelayNanos how long a new evaluation would wait for the start of its first such task
 */
public record ReadStatistics(
    long tierUsedBytes,
    long tierCapacityBytes,
    long tierHitCount,
    long tierMissCount,
    long loadCount,
    long readDelayNanos) {}
