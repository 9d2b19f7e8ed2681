package io.kindb.partition.state;

import io.kindb.catalog.Keys;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.storage.StorageReader;
import java.util.ArrayList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link ChangeLog}. Its keys are the last of their partition.
 *
 * <pre>
 * key:   partitionId(2) RELATION_ID(4) lastTimestamp(8)
 * value: offset, then for each entry: timestamp(8) voteAge command
 * </pre>
 *
 * <p>Each replica ends its blocks where it likes, and differently in a replay, so blocks may
 * overlap. The entry before a block is always the last of another one, so key order has no gap.
 */
public final class LogBlocks {
  /**
   * A logged command. It stays in its {@code block}, since it may have a tenth of the heap.
   *
   * @param oldestVoteTimestamp that of the oldest transaction that was prepared before the entry,
   *     or else {@code timestamp}. Every change below it is in an earlier entry
   * @param offset the size of all commands that the partition has logged before
   */
  public record Entry(
      long timestamp,
      long oldestVoteTimestamp,
      long offset,
      byte[] block,
      int commandStart,
      int commandLength) {
    public ByteReader openCommand() {
      return new ByteReader(block, commandStart, commandLength);
    }
  }

  private static final int RELATION_ID = -1;

  private LogBlocks() {}

  public static byte[] createPrefix(int partitionId) {
    return Keys.createRelationPrefix(partitionId, RELATION_ID);
  }

  static byte[] createKey(int partitionId, long lastTimestamp) {
    byte[] suffix = new byte[Long.BYTES];
    Bytes.setLong(suffix, 0, lastTimestamp);
    return Keys.createRowKey(partitionId, RELATION_ID, suffix);
  }

  static ByteWriter startBlock(long offset) {
    var block = new ByteWriter();
    block.referenceLargeArrays();
    block.writeVarLong(offset);
    return block;
  }

  static void writeEntry(
      ByteWriter block, long timestamp, long oldestVoteTimestamp, byte[] command) {
    block.writeLong(timestamp);
    block.writeVarLong(timestamp - oldestVoteTimestamp);
    block.writeBytes(command);
  }

  /**
   * Visits each entry after {@code afterTimestamp} once, in order, until {@code visitor} returns
   * false.
   */
  public static void visitEntries(
      StorageReader storage, int partitionId, long afterTimestamp, Predicate<Entry> visitor) {
    long[] lastTimestamp = {afterTimestamp};
    storage.scan(
        createKey(partitionId, afterTimestamp + 1),
        createKey(partitionId, Long.MAX_VALUE),
        /* descending= */ false,
        (_, block) -> {
          var reader = new ByteReader(block);
          for (long offset = reader.readVarLong(); reader.getRemaining() > 0; ) {
            long timestamp = reader.readLong();
            long oldestVoteTimestamp = timestamp - reader.readVarLong();
            int length = reader.readVarInt();
            var entry =
                new Entry(
                    timestamp, oldestVoteTimestamp, offset, block, reader.skip(length), length);
            offset += length;
            if (timestamp > lastTimestamp[0]) {
              lastTimestamp[0] = timestamp;
              if (!visitor.test(entry)) {
                return false;
              }
            }
          }
          return true;
        });
  }

  public static @Nullable Entry findFirstEntry(
      StorageReader storage, int partitionId, long afterTimestamp) {
    var entries = new ArrayList<Entry>(1);
    visitEntries(storage, partitionId, afterTimestamp, entry -> !entries.add(entry));
    return entries.isEmpty() ? null : entries.getFirst();
  }
}
