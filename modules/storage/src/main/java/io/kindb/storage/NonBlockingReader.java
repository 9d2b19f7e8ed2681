package io.kindb.storage;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a session's current state without waiting for the disk. A read that may need the disk is a
 * <em>miss</em>: its key appears absent, or its scan ends early. So an evaluation runs to its end
 * and collects all its independent misses, but <b>its result is valid only without any</b>.
 * Otherwise the caller discards the result, calls {@link #loadMisses}, and evaluates again.
 *
 * <p>A read that has been loaded never misses again through the same reader, so the repetitions end
 * however small the caches are. A scan also misses while many {@linkplain
 * StorageSession#writeInSlices sliced writes} of its range are pending.
 */
public interface NonBlockingReader extends StorageReader {
  /**
   * Gets many keys that are unlikely to be read again. They displace nothing in the memory tier.
   * Returns the values of a prefix of {@code keys}, which ends early once they reach {@code
   * maxBytes}.
   */
  List<byte @Nullable []> getAll(List<byte[]> keys, long maxBytes);

  /** Returns the number of misses since the last call of {@link #loadMisses}. */
  int getMissCount();

  default boolean hasMisses() {
    return getMissCount() > 0;
  }

  /** Reads the missed data from the disk on worker threads. Completes in a later task. */
  Promise<Unit> loadMisses();
}
