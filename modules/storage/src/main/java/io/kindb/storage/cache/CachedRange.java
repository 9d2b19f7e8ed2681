package io.kindb.storage.cache;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.storage.StorageReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All stored pairs of {@code [startKey, endKey)}, in ascending order. Their keys share a prefix of
 * {@code scopeLength} bytes. Immutable: a change returns a new encoding.
 *
 * <pre>
 * encoding: updateCount(1) startKey endKey (keyAfterScope value)*
 * </pre>
 */
final class CachedRange {
  record Pair(byte[] key, byte[] value) {}

  /** An update copies the range, so one that is no longer read must not be updated for ever. */
  private static final int MAX_UPDATE_COUNT = 16;

  final byte[] startKey;
  final byte[] endKey;

  private final byte[] encoding;
  private final int scopeLength;
  private final int updateCount;

  /** The offset of each pair in {@code encoding}, followed by its length. */
  private final IntArrayList offsets = new IntArrayList();

  CachedRange(byte[] encoding, int scopeLength) {
    this.encoding = encoding;
    this.scopeLength = scopeLength;
    var reader = new ByteReader(encoding);
    updateCount = reader.readByte();
    startKey = reader.readBytes();
    endKey = reader.readBytes();
    while (reader.getRemaining() > 0) {
      offsets.add(encoding.length - reader.getRemaining());
      reader.skip(reader.readVarInt());
      reader.skip(reader.readVarInt());
    }
    offsets.add(encoding.length);
  }

  static byte[] encodePairs(byte[] startKey, byte[] endKey, int scopeLength, List<Pair> pairs) {
    ByteWriter writer = beginEncoding(0, startKey, endKey, 0);
    writePairs(writer, scopeLength, pairs);
    return writer.toByteArray();
  }

  /** Returns whether a scan of {@code [scanStartKey, scanEndKey)} begins inside this range. */
  boolean containsScanStart(byte[] scanStartKey, byte[] scanEndKey, boolean descending) {
    return descending
        ? Bytes.ORDER.compare(startKey, scanEndKey) < 0
            && Bytes.ORDER.compare(scanEndKey, endKey) <= 0
        : containsKey(scanStartKey);
  }

  /** Visits the pairs within the scan's bounds. Returns false if {@code visitor} ended the scan. */
  boolean visitPairs(
      byte[] scanStartKey, byte[] scanEndKey, boolean descending, StorageReader.Visitor visitor) {
    int startIndex = countKeysBefore(scanStartKey);
    int endIndex = countKeysBefore(scanEndKey);
    for (int count = 0; count < endIndex - startIndex; count++) {
      ByteReader reader = openPair(descending ? endIndex - 1 - count : startIndex + count);
      int suffixLength = reader.readVarInt();
      byte[] key = Arrays.copyOf(startKey, scopeLength + suffixLength);
      System.arraycopy(encoding, reader.skip(suffixLength), key, scopeLength, suffixLength);
      if (!visitor.visit(key, reader.readBytes())) {
        return false;
      }
    }
    return true;
  }

  /** Encodes this range together with the {@code pairs} of an adjacent one. */
  byte[] encodeUnion(byte[] otherStartKey, byte[] otherEndKey, List<Pair> pairs) {
    boolean otherIsFirst = Arrays.equals(otherEndKey, startKey);
    ByteWriter writer =
        otherIsFirst
            ? beginEncoding(0, otherStartKey, endKey, encoding.length)
            : beginEncoding(0, startKey, otherEndKey, encoding.length);
    writePairs(writer, scopeLength, otherIsFirst ? pairs : List.of());
    copyPairs(writer, 0, getPairCount());
    writePairs(writer, scopeLength, otherIsFirst ? List.of() : pairs);
    return writer.toByteArray();
  }

  /**
   * Encodes this range after a write, which is a deletion if {@code value} is null. Returns null if
   * the range should be dropped instead.
   */
  byte @Nullable [] encodeUpdate(byte[] key, byte @Nullable [] value) {
    if (updateCount == MAX_UPDATE_COUNT || !containsKey(key)) {
      return null;
    }
    ByteWriter writer = beginEncoding(updateCount + 1, startKey, endKey, encoding.length);
    copyPairs(writer, 0, countKeysBefore(key));
    if (value != null) {
      writePairs(writer, scopeLength, List.of(new Pair(key, value)));
    }
    copyPairs(writer, countKeysBefore(Bytes.computeSuccessor(key)), getPairCount());
    return writer.toByteArray();
  }

  private boolean containsKey(byte[] key) {
    return Bytes.ORDER.compare(startKey, key) <= 0 && Bytes.ORDER.compare(key, endKey) < 0;
  }

  private int getPairCount() {
    return offsets.size() - 1;
  }

  private int countKeysBefore(byte[] key) {
    if (Bytes.ORDER.compare(key, startKey) <= 0) {
      return 0;
    }
    int high = getPairCount();
    int low = Bytes.ORDER.compare(key, endKey) < 0 ? 0 : high;
    while (low < high) {
      int middle = (low + high) >>> 1;
      ByteReader reader = openPair(middle);
      int length = reader.readVarInt();
      int offset = reader.skip(length);
      if (Arrays.compareUnsigned(encoding, offset, offset + length, key, scopeLength, key.length)
          < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private ByteReader openPair(int index) {
    int offset = offsets.getInt(index);
    return new ByteReader(encoding, offset, encoding.length - offset);
  }

  private void copyPairs(ByteWriter writer, int startIndex, int endIndex) {
    int offset = offsets.getInt(startIndex);
    writer.writeRaw(encoding, offset, offsets.getInt(endIndex) - offset);
  }

  private static ByteWriter beginEncoding(
      int updateCount, byte[] startKey, byte[] endKey, int copiedByteCount) {
    var writer = new ByteWriter(copiedByteCount + 128);
    writer.writeByte(updateCount);
    writer.writeBytes(startKey);
    writer.writeBytes(endKey);
    return writer;
  }

  private static void writePairs(ByteWriter writer, int scopeLength, List<Pair> pairs) {
    for (Pair pair : pairs) {
      writer.writeVarInt(pair.key.length - scopeLength);
      writer.writeRaw(pair.key, scopeLength, pair.key.length - scopeLength);
      writer.writeBytes(pair.value);
    }
  }
}
