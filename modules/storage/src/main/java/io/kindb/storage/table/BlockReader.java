package io.kindb.storage.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * Reads, verifies and decompresses the blocks of one read at a time, and remembers why that read
 * cannot continue. Not thread-safe.
 */
final class BlockReader {
  enum Status {
    OK,
    /** The read needs a worker thread, usually because a block is not in the page cache. */
    MISSED,
    /** RocksDB has to answer the read. It also reports damaged blocks and failed reads. */
    DECLINED
  }

  private static final ValueLayout.OfInt CHECKSUM_LAYOUT =
      JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final int NO_COMPRESSION = 0;
  private static final int LZ4_COMPRESSION = 4;

  /** For the blocks that are decoded at once. */
  final Block scratchBlock = new Block();

  private final MemorySegment buffer;
  private final MemorySegment vector;
  private final int maxBlockBytes;
  private boolean mayBlock;
  private Status status = Status.OK;

  /** A block above {@code maxBlockBytes}, compressed or not, is declined. */
  BlockReader(Arena arena, int maxBlockBytes) {
    this.maxBlockBytes = maxBlockBytes;
    buffer = arena.allocate((long) maxBlockBytes + BlockHandle.TRAILER_BYTES);
    vector = arena.allocateFrom(JAVA_LONG, buffer.address(), 0);
  }

  void startRead(boolean readMayBlock) {
    mayBlock = readMayBlock;
    status = Status.OK;
  }

  Status getStatus() {
    return status;
  }

  /** Sets the status, and returns false. */
  boolean declineRead() {
    status = Status.DECLINED;
    return false;
  }

  void missUnlessBlocking() {
    if (!mayBlock) {
      status = Status.MISSED;
    }
  }

  /** Reads a block of entries. Returns false if the status has changed instead. */
  boolean readEntries(RandomReadFile file, int checksumBase, long handle, Block target) {
    return readBlock(file, checksumBase, handle, target) && (target.parseFooter() || declineRead());
  }

  /** {@code checksumBase} makes the checksum depend on the file and on the block's offset. */
  boolean readBlock(RandomReadFile file, int checksumBase, long handle, Block target) {
    long offset = BlockHandle.getOffset(handle);
    int size = BlockHandle.getSize(handle);
    if (size > maxBlockBytes) {
      return declineRead();
    }
    if (!fillBuffer(file, offset, size + BlockHandle.TRAILER_BYTES)) {
      return false;
    }
    int checksum =
        TableFunctions.computeChecksum(buffer.address(), size + 1) + (checksumBase ^ (int) offset);
    if (checksum != buffer.get(CHECKSUM_LAYOUT, size + 1L)) {
      return declineRead();
    }
    return switch (buffer.get(JAVA_BYTE, size)) {
      case NO_COMPRESSION -> {
        MemorySegment.copy(buffer, JAVA_BYTE, 0, target.prepareBuffer(size), 0, size);
        yield true;
      }
      case LZ4_COMPRESSION -> decompressBuffer(size, target) || declineRead();
      default -> declineRead();
    };
  }

  /** Reads bytes without a checksum. The result is empty if the status has changed. */
  byte[] readBytes(RandomReadFile file, long offset, int length) {
    return buffer.asSlice(0, fillBuffer(file, offset, length) ? length : 0).toArray(JAVA_BYTE);
  }

  private boolean fillBuffer(RandomReadFile file, long offset, int length) {
    vector.setAtIndex(JAVA_LONG, 1, length);
    if (file.readBytes(vector, offset, mayBlock) == length) {
      return true;
    }
    status = mayBlock ? Status.DECLINED : Status.MISSED;
    return false;
  }

  /** The compressed data follows its uncompressed size, a varint. */
  private boolean decompressBuffer(int size, Block target) {
    int blockSize = 0;
    int position = 0;
    byte next;
    do {
      next = buffer.get(JAVA_BYTE, position);
      blockSize |= (next & 0x7F) << (7 * position++);
    } while (next < 0);
    return blockSize <= maxBlockBytes
        && TableFunctions.decompressBlock(
                buffer.address() + position, size - position, target.prepareBuffer(blockSize))
            == blockSize;
  }
}
