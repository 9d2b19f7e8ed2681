package io.kindb.partition.leader.read;

import io.kindb.catalog.Keys;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.Bytes;
import io.kindb.storage.NonBlockingReader;
import io.kindb.storage.StorageReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntPriorityQueue;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For one relation and one direction, where the keys begin in each partition of a {@link Roster}.
 * The partitions are named by their indexes in it.
 *
 * <p>Invariant: from a partition's {@code validTimestamps} on, no key that it has, had or is about
 * to get precedes its bound. So a read that ends before the bound can skip that partition: it would
 * find no key, no pending writer and no uncertain version there.
 */
final class KeyBounds {
  private static final int MAX_BOUND_LENGTH = 64;
  private static final int ARRAY_OVERHEAD_BYTES = 16;

  private final int relationId;
  private final boolean descending;
  private final Comparator<byte[]> order;

  /** Null for a partition without a key. */
  private final byte[] @Nullable [] bounds;

  /** The first columns of each bound, in scan order. Most comparisons need only these. */
  private final long[] prefixes;

  private final long[] validTimestamps;
  private final BitSet nonEmptyIndexes = new BitSet();
  private final BitSet unknownIndexes = new BitSet();
  private long maxValidTimestamp;
  private long boundBytes;

  KeyBounds(int relationId, boolean descending, int partitionCount) {
    this.relationId = relationId;
    this.descending = descending;
    order = descending ? Keys.LOGICAL_ORDER.reversed() : Keys.LOGICAL_ORDER;
    bounds = new byte[partitionCount][];
    validTimestamps = new long[partitionCount];
    prefixes = new long[partitionCount];
    unknownIndexes.set(0, partitionCount);
  }

  long estimateSizeBytes() {
    return 3L * Long.BYTES * bounds.length + boundBytes;
  }

  /** Must be called when a write of {@code key} gets its timestamp. */
  void recordWrite(int index, byte[] key) {
    byte[] bound = bounds[index];
    if (bound == null || order.compare(key, bound) < 0) {
      setBound(index, createBound(key));
    }
  }

  /** Reads the unknown bounds. Those that {@code storage} misses stay unknown. */
  void loadBounds(List<ReadHandler> leaders, NonBlockingReader storage) {
    for (int index : unknownIndexes.stream().toArray()) {
      loadBound(index, leaders.get(index).getLeadership(), storage);
    }
  }

  private void loadBound(int index, Leadership leadership, NonBlockingReader storage) {
    byte[] startKey = Keys.createRelationPrefix(leadership.getPartitionId(), relationId);
    byte[] endKey = Bytes.computePrefixEnd(startKey);
    int missCount = storage.getMissCount();
    setBound(index, null);
    storage.scan(
        startKey,
        endKey,
        descending,
        new StorageReader.Visitor() {
          @Override
          public boolean visit(byte[] key, byte[] value) {
            recordWrite(index, key);
            return false;
          }

          @Override
          public int getRemainingCount() {
            return 1;
          }
        });
    if (storage.getMissCount() == missCount) {
      for (byte[] key : leadership.pendingWrites.listKeys(startKey, endKey, Long.MAX_VALUE)) {
        recordWrite(index, key);
      }
      // An earlier state may have a key that has been removed since.
      validTimestamps[index] = leadership.history.computeVoteBound(null);
      maxValidTimestamp = Math.max(maxValidTimestamp, validTimestamps[index]);
      unknownIndexes.clear(index);
    }
  }

  /**
   * Returns the partitions that may have a key of {@code scan} at {@code timestamp}, ordered by
   * {@link #findBound}. All bounds must be loaded.
   */
  IntPriorityQueue listCandidates(PartitionRequest.Scan scan, long timestamp) {
    byte[] lastKey = descending ? scan.startKey() : scan.endKey();
    long lastPrefix = computePrefix(lastKey);
    var indexes = new IntArrayList();
    for (int index = 0; timestamp < maxValidTimestamp && index < bounds.length; index++) {
      if (timestamp < validTimestamps[index]) {
        indexes.add(index);
      }
    }
    for (int index = nonEmptyIndexes.nextSetBit(0);
        index >= 0;
        index = nonEmptyIndexes.nextSetBit(index + 1)) {
      if (timestamp >= validTimestamps[index] && prefixes[index] <= lastPrefix) {
        indexes.add(index);
      }
    }
    return new IntHeapPriorityQueue(
        indexes.elements(),
        indexes.size(),
        (first, second) -> compareBounds(first, second, timestamp));
  }

  private int compareBounds(int first, int second, long timestamp) {
    boolean isFirstValid = timestamp >= validTimestamps[first];
    boolean isSecondValid = timestamp >= validTimestamps[second];
    if (!isFirstValid || !isSecondValid) {
      return Boolean.compare(isFirstValid, isSecondValid);
    }
    return prefixes[first] != prefixes[second]
        ? Long.compare(prefixes[first], prefixes[second])
        : order.compare(bounds[first], bounds[second]);
  }

  /** A key that precedes another in the scan has no higher prefix. It may be the relation's end. */
  private long computePrefix(byte[] key) {
    long bits = -1;
    if (key.length >= Keys.HEADER_LENGTH && Keys.getRelationId(key) == relationId) {
      bits =
          Bytes.getLong(
              Arrays.copyOfRange(key, Keys.HEADER_LENGTH, Keys.HEADER_LENGTH + Long.BYTES), 0);
    }
    return (descending ? ~bits : bits) ^ Long.MIN_VALUE;
  }

  /** Returns the bound of a candidate, or null if it has none at {@code timestamp}. */
  byte @Nullable [] findBound(int index, long timestamp) {
    return timestamp < validTimestamps[index] ? null : bounds[index];
  }

  /** Discards a bound that {@code page} shows to be loose, usually because its key is deleted. */
  void recordPage(int index, PartitionRequest.Scan scan, PartitionResponse.Page page) {
    byte[] bound = bounds[index];
    byte[] firstKey = descending ? scan.endKey() : scan.startKey();
    if (bound != null
        && order.compare(firstKey, bound) <= 0
        && order.compare(bound, descending ? scan.startKey() : scan.endKey()) < 0
        && (page.keys().isEmpty() || !Arrays.equals(bound, createBound(page.keys().getFirst())))) {
      unknownIndexes.set(index);
    }
  }

  private byte[] createBound(byte[] key) {
    if (key.length <= MAX_BOUND_LENGTH) {
      return key;
    }
    byte[] prefix = Arrays.copyOf(key, MAX_BOUND_LENGTH);
    return descending ? Bytes.computePrefixEnd(prefix) : prefix;
  }

  private void setBound(int index, byte @Nullable [] bound) {
    boundBytes += computeSizeBytes(bound) - computeSizeBytes(bounds[index]);
    bounds[index] = bound;
    nonEmptyIndexes.set(index, bound != null);
    prefixes[index] = bound == null ? 0 : computePrefix(bound);
  }

  private static int computeSizeBytes(byte @Nullable [] bound) {
    return bound == null ? 0 : ARRAY_OVERHEAD_BYTES + bound.length;
  }
}
