package io.kindb.control.stream;

import java.util.List;

/**
 * The point after all transactions that have committed up to {@code timestamp}.
 *
 * @param lsn at least the end LSN of each of those, and below every LSN of a later one
 * @param catalogVersion the least version that decodes the later ones
 * @param delayedDeletes the deletes of those transactions that the stream has yet to send
 */
public record StreamPosition(
    long timestamp, long lsn, long catalogVersion, List<DelayedDelete> delayedDeletes) {
  StreamPosition(long timestamp, long lsn, long catalogVersion) {
    this(timestamp, lsn, catalogVersion, List.of());
  }

  /** Returns an LSN at or below those of all later messages. */
  public long computeRestartLsn() {
    return delayedDeletes.stream().mapToLong(DelayedDelete::lsn).reduce(lsn, Math::min);
  }

  long computeDelayedBytes() {
    return delayedDeletes.stream().mapToLong(DelayedDelete::computeSizeBytes).sum();
  }
}
