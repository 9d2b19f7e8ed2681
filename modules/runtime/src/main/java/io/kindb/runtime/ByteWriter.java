package io.kindb.runtime;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A growable buffer. Fixed-width numbers are big-endian; variable-width numbers are LEB128. */
public final class ByteWriter {
  private static final int MIN_REFERENCED_BYTES = 64 << 10;
  private static final int SPARE_DIVISOR = 64;

  /** Content that belongs before {@code offset} of the buffer. */
  private record ReferencedArray(int offset, byte[] bytes) {}

  private @Nullable List<ReferencedArray> referencedArrays;
  private byte[] buffer;
  private int size;
  private int formatVersion = ClusterVersion.LATEST;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  /**
   * Makes {@link #writeBytes} keep large arrays by reference, so that they are copied only once.
   * Only {@link #toByteArray} yields the content afterwards, and the writer must not be truncated.
   */
  public void referenceLargeArrays() {
    referencedArrays = new ArrayList<>(0);
  }

  /** Writes {@code version}, and continues in that version. */
  public void writeFormatVersion(int version) {
    formatVersion = version;
    writeByte(version);
  }

  public int getFormatVersion() {
    return formatVersion;
  }

  /** Asserts that {@code element}, which exists from {@code firstVersion} on, may be written. */
  public void requireFormatVersion(int firstVersion, Object element) {
    if (formatVersion < firstVersion) {
      throw new IllegalStateException(
          "%s needs formatVersion=%d, but the active one is %d"
              .formatted(element, firstVersion, formatVersion));
    }
  }

  /**
   * Ends a component that was written from {@code startOffset} and exists from {@code firstVersion}
   * on. An older version omits it, so it must have the value that a reader assumes.
   */
  public void finishComponent(int startOffset, int firstVersion, String name) {
    if (formatVersion < firstVersion) {
      for (int offset = startOffset; offset < size; offset++) {
        if (buffer[offset] != 0) {
          requireFormatVersion(firstVersion, name);
        }
      }
      size = startOffset;
    }
  }

  public void writeByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeShort(int value) {
    writeByte(value >>> 8);
    writeByte(value);
  }

  public void writeInt(int value) {
    reserve(Integer.BYTES);
    Bytes.setInt(buffer, size, value);
    size += Integer.BYTES;
  }

  public void writeLong(long value) {
    reserve(Long.BYTES);
    Bytes.setLong(buffer, size, value);
    size += Long.BYTES;
  }

  /** Called only by generated codecs, which refer to it by name. */
  public void writeDouble(double value) {
    writeLong(Double.doubleToRawLongBits(value));
  }

  /** Writes {@code value} as unsigned, in one byte if it is below 128. */
  public void writeVarLong(long value) {
    reserve(10);
    byte[] target = buffer;
    int offset = size;
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      target[offset++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    target[offset] = (byte) remaining;
    size = offset + 1;
  }

  public void writeVarInt(int value) {
    writeVarLong(Integer.toUnsignedLong(value));
  }

  /** Writes {@code bytes} without a length. */
  public void writeRaw(byte[] bytes) {
    writeRaw(bytes, 0, bytes.length);
  }

  public void writeRaw(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
  }

  /**
   * Writes the size of {@code list}, and returns the elements that the caller still has to write.
   * Those of an {@link EncodedList} are copied without being decoded.
   */
  public Iterator<?> beginList(List<?> list) {
    writeVarInt(list.size());
    return list instanceof EncodedList<?> encoded && encoded.tryCopyElements(this)
        ? Collections.emptyIterator()
        : list.iterator();
  }

  /** Writes the length of {@code bytes}, then their content. */
  public void writeBytes(byte[] bytes) {
    writeVarInt(bytes.length);
    if (bytes.length >= MIN_REFERENCED_BYTES && referencedArrays != null) {
      referencedArrays.add(new ReferencedArray(size, bytes));
    } else {
      writeRaw(bytes);
    }
  }

  public void writeString(String text) {
    writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Writes a placeholder for a length, and returns its offset for {@link #finishLengthPrefix}. */
  public int beginLengthPrefix() {
    writeInt(0);
    return size - Integer.BYTES;
  }

  /**
   * Stores at {@code prefixOffset} the length of all later content, including referenced arrays.
   */
  public void finishLengthPrefix(int prefixOffset) {
    int length = size - prefixOffset - Integer.BYTES;
    if (referencedArrays != null) {
      for (ReferencedArray array : referencedArrays.reversed()) {
        if (array.offset <= prefixOffset) {
          break;
        }
        length = Math.addExact(length, array.bytes.length);
      }
    }
    Bytes.setInt(buffer, prefixOffset, length);
  }

  /** Excludes the arrays that {@link #referenceLargeArrays} keeps by reference. */
  public int getSize() {
    return size;
  }

  /** Returns the internal array, which is valid up to {@link #getSize} until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  /** Discards all bytes from {@code newSize} on. */
  public void truncate(int newSize) {
    size = newSize;
  }

  public byte[] toByteArray() {
    return toByteArray(0);
  }

  /** Returns the content, followed by {@code spareByteCount} bytes for the caller to fill. */
  public byte[] toByteArray(int spareByteCount) {
    if (referencedArrays == null || referencedArrays.isEmpty()) {
      return Arrays.copyOf(buffer, size + spareByteCount);
    }
    long referencedBytes = referencedArrays.stream().mapToLong(array -> array.bytes.length).sum();
    ByteBuffer content =
        ByteBuffer.allocate(Math.toIntExact(referencedBytes + size + spareByteCount));
    int offset = 0;
    for (ReferencedArray array : referencedArrays) {
      content.put(buffer, offset, array.offset - offset).put(array.bytes);
      offset = array.offset;
    }
    return content.put(buffer, offset, size - offset).array();
  }

  private void reserve(int byteCount) {
    if (buffer.length - size < byteCount) {
      // The spare room keeps the few bytes after a huge list from doubling the buffer.
      int minCapacity = size + byteCount + byteCount / SPARE_DIVISOR;
      buffer = Arrays.copyOf(buffer, Math.max(minCapacity, buffer.length * 2));
    }
  }
}
