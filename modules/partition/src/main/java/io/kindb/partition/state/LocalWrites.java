package io.kindb.partition.state;

import io.kindb.catalog.Keys;
import io.kindb.catalog.RowCodec;
import io.kindb.partition.protocol.Write;
import io.kindb.storage.SortedWrites;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a huge mutation to the keys of its own partition, which storage applies in slices.
 *
 * @param startIndex the first of them in the mutation. The writes before it and from {@code
 *     endIndex} on remove entries of other partitions
 */
record LocalWrites(List<Write> writes, int startIndex, int endIndex, long timestamp, long heapBytes)
    implements SortedWrites {
  /** Fewer writes take at most tens of milliseconds. */
  private static final int MIN_WRITE_COUNT = 16_384;

  private static final int OVERHEAD_BYTES_PER_WRITE = 48;
  private static final byte[] ENTRY_VALUE = {};

  /** Returns null unless {@code writes} has many local writes, and is in key order. */
  static @Nullable LocalWrites findIfHuge(int partitionId, List<Write> writes, long timestamp) {
    if (writes.size() < MIN_WRITE_COUNT) {
      return null;
    }
    int startIndex = 0;
    int localCount = 0;
    long heapBytes = 0;
    Write previous = null;
    for (Write write : writes) {
      if (previous != null && Write.KEY_ORDER.compare(previous, write) >= 0) {
        return null;
      }
      previous = write;
      int keyPartitionId = Keys.getPartitionId(write.key());
      startIndex += keyPartitionId < partitionId ? 1 : 0;
      localCount += keyPartitionId == partitionId ? 1 : 0;
      heapBytes +=
          OVERHEAD_BYTES_PER_WRITE
              + write.key().length
              + (write instanceof Write.PutRow put ? put.payload().length : 0);
    }
    return localCount < MIN_WRITE_COUNT
        ? null
        : new LocalWrites(writes, startIndex, startIndex + localCount, timestamp, heapBytes);
  }

  /** Returns the stored value of an evaluated write, or null if it removes its key. */
  static byte @Nullable [] computeValue(Write write, long timestamp) {
    return switch (write) {
      case Write.PutRow put -> RowCodec.createStoredValue(timestamp, put.payload());
      case Write.PutEntry _ -> ENTRY_VALUE;
      case Write.RemoveRow _, Write.RemoveEntry _ -> null;
      case Write.DeleteRow _, Write.DeleteTreeRow _, Write.PatchRow _ ->
          throw new AssertionError(
              "write=%s was replicated without being evaluated".formatted(write));
    };
  }

  @Override
  public int getCount() {
    return endIndex - startIndex;
  }

  @Override
  public byte[] getKey(int index) {
    return writes.get(startIndex + index).key();
  }

  @Override
  public byte @Nullable [] getValue(int index) {
    return computeValue(writes.get(startIndex + index), timestamp);
  }

  @Override
  public long getHeapBytes() {
    return heapBytes;
  }
}
