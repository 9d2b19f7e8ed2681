package io.kindb.storage;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One event loop's access to the store. Not thread-safe. Reads always see the session's earlier
 * writes. Its own {@link #get} and {@link #scan} block the loop if they need the disk.
 */
public interface StorageSession extends StorageReader, StorageWriter {
  /**
   * Returns a reader for one evaluation and its repetitions. If a background task of the {@link
   * io.kindb.runtime.WorkScheduler} opens it, its loads yield to those of clients.
   */
  NonBlockingReader openReader();

  /**
   * As {@link #openReader}, for work that has begun elsewhere, such as a commit that holds locks.
   * Its loads precede those of new reads, so an overload does not make it overdue.
   */
  NonBlockingReader openUrgentReader();

  /**
   * Repeats {@code evaluation}, which has no side effects, until it has had no miss. Its loads are
   * {@linkplain #openUrgentReader urgent}.
   */
  default <T> Promise<T> readWithoutBlocking(Function<NonBlockingReader, T> evaluation) {
    return repeatEvaluation(openUrgentReader(), evaluation);
  }

  /**
   * Completes when what {@code reads} reads is in memory. It precedes code that cannot be repeated,
   * whose own reads then hardly ever block.
   */
  default Promise<Unit> preloadReads(Consumer<NonBlockingReader> reads) {
    return readWithoutBlocking(
        reader -> {
          reads.accept(reader);
          return Unit.VALUE;
        });
  }

  /**
   * Has the effect of the puts and deletes of {@code writes}, which are not empty, but spreads
   * their cost over the next turns of the event loop. Meanwhile a {@link NonBlockingReader} misses
   * a scan over many of them. A blocking scan, a snapshot or a submission of their group, and the
   * next call of this method pay for those that they need at once.
   */
  void writeInSlices(SortedWrites writes);

  /** Returns whether {@link #writeInSlices} has work left. */
  boolean hasSlicedWrites();

  /** As {@link #createSnapshot}, for a reader of keys that {@link #writeInSlices} never writes. */
  StorageSnapshot createSnapshotWithoutSlicedWrites(int groupId);

  /**
   * Keeps the keys of {@code groupId} in the memory tier, as far as they fit. No other session may
   * write to the group afterwards.
   */
  void cacheGroup(int groupId);

  /**
   * Drops the group from the memory tier after a while, unless it is cached again by then. The
   * evaluations that wait to read it from the disk are repeated at once.
   */
  void releaseGroup(int groupId);

  ReadStatistics getStatistics();

  private static <T> Promise<T> repeatEvaluation(
      NonBlockingReader reader, Function<NonBlockingReader, T> evaluation) {
    T result = evaluation.apply(reader);
    return reader.hasMisses()
        ? reader.loadMisses().then(_ -> repeatEvaluation(reader, evaluation))
        : Promise.of(result);
  }
}
