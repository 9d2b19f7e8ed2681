package io.kindb.storage.table;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * A reusable position among the entries of one table file. The versions of a user key are adjacent,
 * newest first. A move returns false at the end of the file, or if it has changed the status of the
 * {@link BlockReader}. Not thread-safe.
 */
final class TableCursor {
  /** Is positioned at the current entry. */
  final Block block = new Block();

  private final BlockReader reader;
  private @Nullable TableFile file;
  private @Nullable BlockIndex partition;
  private int partitionIndex;
  private int blockIndex;

  /** The block of {@code file} that {@link #block} holds. Sorted keys often read it again. */
  private long loadedHandle = BlockHandle.NONE;

  TableCursor(BlockReader reader) {
    this.reader = reader;
  }

  /** Moves to the first entry whose user key is at least {@code key}. */
  boolean seekCeiling(TableFile table, byte[] key) {
    return loadBlockOfKey(table, key) && (block.seekUserKey(key) || moveToNext());
  }

  /** Moves to the last entry whose user key is less than {@code key}. */
  boolean seekLower(TableFile table, byte[] key) {
    if (!loadBlockOfKey(table, key)) {
      return false;
    }
    block.seekUserKey(key);
    return moveToPrevious();
  }

  boolean moveToNext() {
    return block.moveToNext() || (loadAdjacentBlock(1) && block.moveToNext());
  }

  boolean moveToPrevious() {
    if (block.moveToPrevious()) {
      return true;
    }
    if (!loadAdjacentBlock(-1)) {
      return false;
    }
    block.moveToEnd();
    return block.moveToPrevious();
  }

  long getSequence() {
    return Math.max(block.getSequence(), requireNonNull(file).minSequence);
  }

  private boolean loadBlockOfKey(TableFile table, byte[] key) {
    if (!table.equals(file)) {
      file = table;
      loadedHandle = BlockHandle.NONE;
    }
    partitionIndex = table.indexPartitions.findBlock(key);
    partition = table.findIndexPartition(reader, partitionIndex);
    return partition != null && loadBlock(partition.findBlock(key));
  }

  /** {@code step} is 1 or -1. */
  private boolean loadAdjacentBlock(int step) {
    int index = blockIndex + step;
    if (index >= 0 && index < requireNonNull(partition).getCount()) {
      return loadBlock(index);
    }
    partitionIndex += step;
    TableFile table = requireNonNull(file);
    if (partitionIndex < 0 || partitionIndex >= table.indexPartitions.getCount()) {
      return false;
    }
    partition = table.findIndexPartition(reader, partitionIndex);
    return partition != null && loadBlock(step > 0 ? 0 : partition.getCount() - 1);
  }

  private boolean loadBlock(int index) {
    blockIndex = index;
    long handle = requireNonNull(partition).getHandle(index);
    if (handle == loadedHandle) {
      return true;
    }
    boolean isRead = requireNonNull(file).readEntries(reader, handle, block);
    loadedHandle = isRead ? handle : BlockHandle.NONE;
    return isRead;
  }
}
