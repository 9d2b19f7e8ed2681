package io.kindb.storage.table;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.kindb.storage.Storage;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Tells which keys may have a write that the files of the {@link TableSet} lack. It has Bloom
 * filters of the written keys and of their prefixes, one for each <em>generation</em> of writes.
 * Thread-safe.
 *
 * <p>A write is recorded <em>after</em> RocksDB has applied it, and before its session reads again.
 * So its sequence number is at most the latest one at the end of its generation. A generation is
 * dropped after the files that cover it are published, and a reader asks this class before it takes
 * the files. So it sees each write in at least one of the two.
 */
public final class UnflushedWrites {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  /** The longest recorded prefix covers a uuid and the first eight bytes of the next column. */
  private static final int MAX_PREFIX_LENGTH = Storage.FILTER_PREFIX_LENGTH + 2 * Long.BYTES;

  /** Bounds the memory while flushes are behind. The newest generation then grows instead. */
  public static final int MAX_GENERATION_COUNT = 3;

  private static final class Generation {
    final AtomicLongArray words;

    /** No write of the generation has a higher sequence number. */
    long endSequence = Long.MAX_VALUE;

    Generation(int wordCount) {
      words = new AtomicLongArray(wordCount);
    }
  }

  private final int wordCount;
  private volatile DeletedRanges deletedRanges = DeletedRanges.EMPTY;

  /** Oldest first. */
  private volatile Generation[] generations;

  /**
   * @param filterBytes the size of one generation
   */
  public UnflushedWrites(int filterBytes) {
    wordCount = filterBytes / Long.BYTES;
    generations = new Generation[] {new Generation(wordCount)};
  }

  /** Records a put or delete of the {@code length} bytes at {@code offset}. */
  public void recordKey(byte[] bytes, int offset, int length) {
    AtomicLongArray words = getNewestGeneration().words;
    addHash(words, HASHER.hashBytesToLong(bytes, offset, length));
    for (int prefixLength = Storage.FILTER_PREFIX_LENGTH;
        prefixLength < length && prefixLength <= MAX_PREFIX_LENGTH;
        prefixLength += Long.BYTES) {
      addHash(words, HASHER.hashBytesToLong(bytes, offset, prefixLength));
    }
  }

  /** {@code sequence} is at least the sequence number of the deletion. */
  public synchronized void recordRangeDeletion(byte[] startKey, byte[] endKey, long sequence) {
    var range = new DeletedRanges.Range(startKey.clone(), endKey.clone(), sequence);
    deletedRanges = deletedRanges.withRange(range);
  }

  /**
   * Starts a generation, and drops those that end at or before {@code flushedSequence}. The {@link
   * TableSet} must already have all writes up to that. One thread at a time calls this method.
   */
  public void forgetFlushedWrites(long flushedSequence, LongSupplier latestSequence) {
    synchronized (this) {
      deletedRanges = deletedRanges.withoutRangesUpTo(flushedSequence);
    }
    dropGenerations(flushedSequence);
    if (generations.length < MAX_GENERATION_COUNT) {
      Generation ended = getNewestGeneration();
      generations =
          Stream.concat(Arrays.stream(generations), Stream.of(new Generation(wordCount)))
              .toArray(Generation[]::new);
      ended.endSequence = latestSequence.getAsLong();
      dropGenerations(flushedSequence);
    }
  }

  boolean mayAffectKey(byte[] key) {
    return mayAffectHash(HASHER.hashBytesToLong(key), key, key);
  }

  /** All keys of the range share {@code sharedLength} bytes, and at least a filter prefix. */
  boolean mayAffectRange(byte[] startKey, byte[] endKey, int sharedLength) {
    int extraLength = Math.min(sharedLength, MAX_PREFIX_LENGTH) - Storage.FILTER_PREFIX_LENGTH;
    int prefixLength = Storage.FILTER_PREFIX_LENGTH + extraLength / Long.BYTES * Long.BYTES;
    return mayAffectHash(HASHER.hashBytesToLong(startKey, 0, prefixLength), startKey, endKey);
  }

  private boolean mayAffectHash(long hash, byte[] firstKey, byte[] lastKey) {
    int index = computeWordIndex(hash);
    long mask = computeMask(hash);
    for (Generation generation : generations) {
      if ((generation.words.get(index) & mask) == mask) {
        return true;
      }
    }
    return deletedRanges.findMaxSequence(firstKey, lastKey) != DeletedRanges.NO_SEQUENCE;
  }

  private void dropGenerations(long flushedSequence) {
    generations =
        Arrays.stream(generations)
            .filter(generation -> generation.endSequence > flushedSequence)
            .toArray(Generation[]::new);
  }

  private Generation getNewestGeneration() {
    Generation[] current = generations;
    return current[current.length - 1];
  }

  private void addHash(AtomicLongArray words, long hash) {
    int index = computeWordIndex(hash);
    long mask = computeMask(hash);
    if ((words.get(index) & mask) != mask) {
      words.getAndAccumulate(index, mask, (word, bits) -> word | bits);
    }
  }

  private int computeWordIndex(long hash) {
    return (int) (((hash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
  }

  /** Selects four bits of one word. A shift uses only the low six bits of its distance. */
  private static long computeMask(long hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12)) | (1L << (hash >>> 18));
  }
}
