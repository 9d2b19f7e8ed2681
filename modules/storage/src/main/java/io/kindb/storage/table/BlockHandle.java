package io.kindb.storage.table;

/** The offset and the size of a block in its file, packed into one {@code long}. */
final class BlockHandle {
  static final long NONE = -1;

  /** A block is followed by its compression type (1 byte) and its checksum (4 bytes). */
  static final int TRAILER_BYTES = 5;

  private static final int SIZE_BITS = 31;

  /** The offsets in a file of this size or more do not fit. */
  static final long FILE_SIZE_LIMIT = 1L << SIZE_BITS;

  private BlockHandle() {}

  static long create(long offset, long size) {
    return (offset << SIZE_BITS) | size;
  }

  static long getOffset(long handle) {
    return handle >>> SIZE_BITS;
  }

  static int getSize(long handle) {
    return (int) (handle & (FILE_SIZE_LIMIT - 1));
  }

  static long getNextOffset(long handle) {
    return getOffset(handle) + getSize(handle) + TRAILER_BYTES;
  }
}
