package io.kindb.storage.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kindb.runtime.ByteReader;
import io.kindb.storage.Storage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the end of a table file says about its blocks.
 *
 * @param keyTrailerBytes the bytes after the user key in the keys of all index blocks
 * @param indexPartitions the partitions of the index of the data blocks
 * @param filterPartitions the partitions of the Bloom filter of whole keys and of filter prefixes
 */
record TableLayout(
    int checksumBase,
    int keyTrailerBytes,
    BlockIndex indexPartitions,
    BlockIndex filterPartitions,
    DeletedRanges deletedRanges) {
  private static final int FOOTER_BYTES = 53;
  private static final int CHECKSUM_BASE_POSITION = 9;
  private static final int METAINDEX_SIZE_POSITION = 13;
  private static final int FORMAT_VERSION_POSITION = 41;

  private static final String INDEX_NAME = "rocksdb.index";
  private static final String FILTER_NAME = "partitionedfilter.rocksdb.BuiltinBloomFilter";
  private static final String PROPERTIES_NAME = "rocksdb.properties";
  private static final String DELETED_RANGES_NAME = "rocksdb.range_del";

  /** The values are varints, little-endian integers or text. */
  private static final Map<String, String> REQUIRED_PROPERTIES =
      Map.of(
          "rocksdb.block.based.table.index.type", "\2\0\0\0",
          "rocksdb.block.based.table.prefix.filtering", "1",
          "rocksdb.block.based.table.whole.key.filtering", "1",
          "rocksdb.index.value.is.delta.encoded", "\1",
          "rocksdb.prefix.extractor.name", "rocksdb.FixedPrefix." + Storage.FILTER_PREFIX_LENGTH);

  /** Returns null if the file is damaged, or differs from those that this release writes. */
  static @Nullable TableLayout readLayout(BlockReader reader, RandomReadFile file, long fileSize) {
    reader.startRead(/* readMayBlock= */ true);
    long footerOffset = fileSize - FOOTER_BYTES;
    ByteBuffer footer =
        ByteBuffer.wrap(reader.readBytes(file, footerOffset, FOOTER_BYTES))
            .order(ByteOrder.LITTLE_ENDIAN);
    if (fileSize >= BlockHandle.FILE_SIZE_LIMIT
        || !footer.hasRemaining()
        || footer.get(0) != TableFunctions.CHECKSUM_TYPE
        || footer.getInt(FORMAT_VERSION_POSITION) != TableSet.FORMAT_VERSION) {
      return null;
    }
    var parser = new Parser(reader, file, footer.getInt(CHECKSUM_BASE_POSITION));
    long size = footer.getInt(METAINDEX_SIZE_POSITION) & Integer.MAX_VALUE;
    return parser.parseLayout(
        BlockHandle.create(footerOffset - BlockHandle.TRAILER_BYTES - size, size));
  }

  long getHeapBytes() {
    return (long) indexPartitions.getHeapBytes() + filterPartitions.getHeapBytes();
  }

  /** A block that cannot be read counts as empty, and leaves its failure in the reader's status. */
  private record Parser(BlockReader reader, RandomReadFile file, int checksumBase) {
    @Nullable TableLayout parseLayout(long metaindexHandle) {
      Map<String, String> handles = readMap(metaindexHandle);
      Map<String, String> properties = readMap(findHandle(handles, PROPERTIES_NAME));
      if (!properties.entrySet().containsAll(REQUIRED_PROPERTIES.entrySet())) {
        return null;
      }
      int keyTrailerBytes =
          "\1".equals(properties.get("rocksdb.index.key.is.user.key"))
              ? 0
              : Block.KEY_TRAILER_BYTES;
      boolean hasData = !"\0".equals(properties.get("rocksdb.num.data.blocks"));
      var layout =
          new TableLayout(
              checksumBase,
              keyTrailerBytes,
              readIndex(
                  hasData ? findHandle(handles, INDEX_NAME) : BlockHandle.NONE, keyTrailerBytes),
              readIndex(findHandle(handles, FILTER_NAME), keyTrailerBytes),
              readDeletedRanges(findHandle(handles, DELETED_RANGES_NAME)));
      boolean hasIndexes =
          layout.indexPartitions.getCount() > 0 && layout.filterPartitions.getCount() > 0;
      return reader.getStatus() == BlockReader.Status.OK && hasIndexes == hasData ? layout : null;
    }

    private static long findHandle(Map<String, String> handles, String name) {
      String encoded = handles.get(name);
      if (encoded == null) {
        return BlockHandle.NONE;
      }
      var input = new ByteReader(encoded.getBytes(ISO_8859_1));
      return BlockHandle.create(input.readVarLong(), input.readVarLong());
    }

    private Map<String, String> readMap(long handle) {
      var map = new HashMap<String, String>();
      for (Block block = readBlock(handle); block.moveToNext(); ) {
        map.put(
            new String(block.copyKey(/* trailerBytes= */ 0), ISO_8859_1),
            new String(block.copyValue(), ISO_8859_1));
      }
      return map;
    }

    private BlockIndex readIndex(long handle, int keyTrailerBytes) {
      return new BlockIndex(readBlock(handle), keyTrailerBytes);
    }

    private DeletedRanges readDeletedRanges(long handle) {
      var ranges = new ArrayList<DeletedRanges.Range>();
      for (Block block = readBlock(handle); block.moveToNext(); ) {
        ranges.add(
            new DeletedRanges.Range(
                block.copyKey(Block.KEY_TRAILER_BYTES), block.copyValue(), block.getSequence()));
      }
      return new DeletedRanges(ranges);
    }

    private Block readBlock(long handle) {
      return handle != BlockHandle.NONE
              && reader.readEntries(file, checksumBase, handle, reader.scratchBlock)
          ? reader.scratchBlock
          : new Block();
    }
  }
}
