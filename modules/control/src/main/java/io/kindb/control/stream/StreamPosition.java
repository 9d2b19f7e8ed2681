package io.kindb.control.stream;

/**
 * The point after all transactions that have committed up to {@code timestamp}.
 *
 * @param lsn at least the end LSN of each of those, and below every LSN of a later one
 * @param catalogVersion the least version that decodes the later ones
 */
public record StreamPosition(long timestamp, long lsn, long catalogVersion) {}
