package io.kindb.runtime;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** Reads what {@link ByteWriter} wrote. Throws {@link IndexOutOfBoundsException} past the end. */
public final class ByteReader {
  /** The encoding of every value that {@link Since} gives to an absent component. */
  private static final byte[] ZEROS = new byte[Long.BYTES];

  private final byte[] buffer;
  private final int limit;
  private int position;
  private int formatVersion = ClusterVersion.LATEST;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int offset, int length) {
    buffer = bytes;
    position = offset;
    limit = offset + length;
  }

  /** Reads what {@link ByteWriter#writeFormatVersion} wrote, and continues in that version. */
  public int readFormatVersion() {
    formatVersion = readByte();
    return formatVersion;
  }

  public int getFormatVersion() {
    return formatVersion;
  }

  /** Sets the version of data that does not start with one. */
  public void setFormatVersion(int version) {
    formatVersion = version;
  }

  /** Returns the reader of a component that exists from {@code firstVersion} on. */
  public ByteReader selectComponentReader(int firstVersion) {
    return formatVersion >= firstVersion ? this : new ByteReader(ZEROS);
  }

  /** Returns the next byte as an unsigned number. */
  public int readByte() {
    return buffer[skip(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  /** Returns the next two bytes as an unsigned number. */
  public int readShort() {
    return (readByte() << 8) | readByte();
  }

  public int readInt() {
    return Bytes.getInt(buffer, skip(Integer.BYTES));
  }

  public long readLong() {
    return Bytes.getLong(buffer, skip(Long.BYTES));
  }

  /** Called only by generated codecs, which refer to it by name. */
  public double readDouble() {
    return Double.longBitsToDouble(readLong());
  }

  public long readVarLong() {
    long value = 0;
    int offset = position;
    for (int shift = 0; ; shift += 7) {
      byte next = buffer[Objects.checkIndex(offset++, limit)];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        position = offset;
        return value;
      }
    }
  }

  public int readVarInt() {
    return (int) readVarLong();
  }

  /** Reads a count of elements that each occupy at least one of the remaining bytes. */
  public int readCount() {
    int count = readVarInt();
    return Objects.checkIndex(count, getRemaining() + 1);
  }

  public byte[] readRaw(int length) {
    int offset = skip(length);
    return Arrays.copyOfRange(buffer, offset, offset + length);
  }

  public byte[] readBytes() {
    return readRaw(readVarInt());
  }

  public String readString() {
    int length = readVarInt();
    return new String(buffer, skip(length), length, StandardCharsets.UTF_8);
  }

  /** Returns the array that the positions of {@link #skip} refer to. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int getRemaining() {
    return limit - position;
  }

  /** Advances by {@code byteCount} and returns the previous position. */
  public int skip(int byteCount) {
    int start = Objects.checkFromIndexSize(position, byteCount, limit);
    position += byteCount;
    return start;
  }
}
