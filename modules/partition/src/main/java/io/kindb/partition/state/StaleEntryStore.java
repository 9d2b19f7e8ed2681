package io.kindb.partition.state;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kindb.catalog.Keys;
import io.kindb.runtime.Bytes;
import io.kindb.storage.NonBlockingReader;
import io.kindb.storage.StorageSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The entries in other partitions that one partition's rows no longer hold, oldest first. An
 * <em>element</em> of this queue is an entry key or, for a long key that did not fit the heap, the
 * key under which storage holds it.
 *
 * <pre>
 * spill key: partitionId(2) RELATION_ID(4) entryKeyLength(4) entryKeyHash(8)
 * </pre>
 *
 * <p>Each replica decides for itself what it spills, so its bound holds for any log that it
 * applies. A spill key depends only on its entry key, so a replay that decides otherwise still
 * removes it.
 */
public final class StaleEntryStore {
  /** The heap for long keys, which all replicas of one event loop share. */
  public static final class Budget {

    private final long maxBacklogBytes;
    private long usedBytes;

    public Budget(long maxBacklogBytes) {
      this.maxBacklogBytes = maxBacklogBytes;
    }

    private boolean isFull() {
      return usedBytes >= maxBacklogBytes / 2;
    }
  }

  /** The relation ids of the catalog are positive, and {@link SpillStore} has -2 and -3. */
  private static final int RELATION_ID = -4;

  private static final int OVERHEAD_BYTES_PER_ELEMENT = 32;

  private final int partitionId;
  private final StorageSession storage;
  private final Budget budget;
  private final ArrayList<byte[]> elements = new ArrayList<>();
  private long heapBytes;

  StaleEntryStore(int partitionId, StorageSession storage, Budget budget) {
    this.partitionId = partitionId;
    this.storage = storage;
    this.budget = budget;
  }

  public static boolean isSpillKey(byte[] key) {
    return Keys.getRelationId(key) == RELATION_ID;
  }

  public static int estimateHeapBytes(byte[] element) {
    return OVERHEAD_BYTES_PER_ELEMENT + element.length;
  }

  /** Returns the heap of {@code element} after {@link #readEntryKeys}. */
  public static int estimateLoadedBytes(byte[] element) {
    return OVERHEAD_BYTES_PER_ELEMENT
        + (isSpillKey(element) ? Bytes.getInt(element, Keys.HEADER_LENGTH) : element.length);
  }

  /** Omits a spilled key that was queued twice, if its first element has been removed. */
  public static List<byte[]> readEntryKeys(NonBlockingReader reader, List<byte[]> elements) {
    List<byte[]> spillKeys = elements.stream().filter(StaleEntryStore::isSpillKey).toList();
    return Stream.concat(
            elements.stream().filter(element -> !isSpillKey(element)),
            reader.getAll(spillKeys, Long.MAX_VALUE).stream().filter(Objects::nonNull))
        .toList();
  }

  public List<byte[]> getElements() {
    return elements;
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  /** Returns the elements as if every long key were spilled, which all replicas agree on. */
  List<byte[]> listCanonicalElements() {
    return elements.stream().map(key -> isLong(key) ? createSpillKey(key) : key).toList();
  }

  void addElement(byte[] key) {
    byte[] element = key;
    if (isLong(key) && budget.isFull()) {
      element = createSpillKey(key);
      storage.put(element, key);
    }
    elements.add(element);
    addHeapBytes(element, estimateHeapBytes(element));
  }

  void removeFirstElements(int count) {
    List<byte[]> removedElements = elements.subList(0, count);
    for (byte[] element : removedElements) {
      addHeapBytes(element, -estimateHeapBytes(element));
      if (isLong(element)) {
        storage.delete(createSpillKey(element)); // It may have been spilled before a restart.
      } else if (isSpillKey(element)) {
        storage.delete(element);
      }
    }
    removedElements.clear();
  }

  /** Returns the heap of a closed replica to the budget. */
  public void releaseMemory() {
    elements.forEach(element -> addHeapBytes(element, -estimateHeapBytes(element)));
  }

  private void addHeapBytes(byte[] element, int byteCount) {
    heapBytes += byteCount;
    budget.usedBytes += isLong(element) ? byteCount : 0;
  }

  private static boolean isLong(byte[] element) {
    return element.length > Keys.MAX_SHORT_KEY_LENGTH;
  }

  private byte[] createSpillKey(byte[] entryKey) {
    byte[] suffix = new byte[Integer.BYTES + Long.BYTES];
    Bytes.setInt(suffix, 0, entryKey.length);
    Bytes.setLong(suffix, Integer.BYTES, Hashing.komihash5_0().hashBytesToLong(entryKey));
    return Keys.createRowKey(partitionId, RELATION_ID, suffix);
  }
}
