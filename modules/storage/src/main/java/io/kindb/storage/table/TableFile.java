package io.kindb.storage.table;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * An open table file, with the cached partitions of its index and its filter. A method that returns
 * null or false may have changed the status of its {@link BlockReader} instead. Thread-safe.
 */
final class TableFile implements AutoCloseable {
  final BlockIndex indexPartitions;
  final DeletedRanges deletedRanges;

  /** The entries of an ingested file are stored with 0, and have this sequence number. */
  final long minSequence;

  private final BlockIndex filterPartitions;
  private final RandomReadFile file;
  private final TableLayout layout;
  private final MetadataCache cache;
  private final AtomicReferenceArray<BlockIndex> cachedIndexes;
  private final AtomicReferenceArray<byte[]> cachedFilters;
  private volatile boolean isClosed;

  private TableFile(
      RandomReadFile file, TableLayout layout, long minSequence, MetadataCache cache) {
    this.file = file;
    this.layout = layout;
    this.minSequence = minSequence;
    this.cache = cache;
    indexPartitions = layout.indexPartitions();
    filterPartitions = layout.filterPartitions();
    deletedRanges = layout.deletedRanges();
    cachedIndexes = new AtomicReferenceArray<>(indexPartitions.getCount());
    cachedFilters = new AtomicReferenceArray<>(filterPartitions.getCount());
    cache.addPinnedBytes(layout.getHeapBytes());
  }

  /** Blocks. Returns null if only RocksDB can read the file, or a compaction has deleted it. */
  static @Nullable TableFile openFile(
      TableSet.FileDescription description, BlockReader reader, MetadataCache cache) {
    RandomReadFile file = RandomReadFile.openFile(description.path());
    if (file == null) {
      return null;
    }
    TableLayout layout = TableLayout.readLayout(reader, file, description.sizeBytes());
    if (layout == null) {
      file.close();
      return null;
    }
    return new TableFile(file, layout, description.minSequence(), cache);
  }

  /**
   * Tests the filter's partition for {@code key}. {@code hash} is that of the whole key or, to test
   * for any key from there on with its filter prefix, that of the prefix.
   */
  boolean mayContainHash(BlockReader reader, byte[] key, long hash) {
    if (indexPartitions.getCount() == 0) {
      return false;
    }
    int index = filterPartitions.findBlock(key);
    byte[] filter = cachedFilters.get(index);
    if (filter == null) {
      filter = readFilter(reader, index);
    }
    return filter != null && BloomFilters.mayContainHash(filter, hash);
  }

  @Nullable BlockIndex findIndexPartition(BlockReader reader, int index) {
    BlockIndex partition = cachedIndexes.get(index);
    if (partition == null
        && readEntries(reader, indexPartitions.getHandle(index), reader.scratchBlock)) {
      partition = new BlockIndex(reader.scratchBlock, layout.keyTrailerBytes());
      cache.addPartition(this, cachedIndexes, index, partition, partition.getHeapBytes());
    }
    return partition;
  }

  boolean readEntries(BlockReader reader, long handle, Block target) {
    return reader.readEntries(file, layout.checksumBase(), handle, target);
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public void close() {
    isClosed = true;
    file.close();
    cache.addPinnedBytes(-layout.getHeapBytes());
  }

  private byte @Nullable [] readFilter(BlockReader reader, int index) {
    long handle = filterPartitions.getHandle(index);
    if (!reader.readBlock(file, layout.checksumBase(), handle, reader.scratchBlock)) {
      return null;
    }
    byte[] filter = BloomFilters.decodeFilter(reader.scratchBlock.copyContent());
    if (filter == null) {
      reader.declineRead();
      return null;
    }
    cache.addPartition(this, cachedFilters, index, filter, filter.length);
    return filter;
  }
}
