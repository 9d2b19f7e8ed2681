package io.kindb.transaction.buffer;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.kvclient.read.KeyRange;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.transaction.ScanRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Translates a range of column values into a range of keys. */
final class ScanKeys {
  private ScanKeys() {}

  static KeyRange computeKeyRange(ScanRange range) {
    IndexSchema index = range.index();
    KeyCodec codec = index == null ? range.table().getPrimaryKeyCodec() : index.getKeyCodec();
    int rowTableId = index == null ? 0 : range.table().getId();
    boolean descending = range.order() == ScanRange.Order.DESCENDING;
    byte[] prefix = encodeValues(codec, range, range.prefixValues());
    if (prefix == null) {
      byte[] key = Keys.createRelationPrefix(1, codec.getRelationId());
      return new KeyRange(key, key, descending, rowTableId);
    }
    if (range.lowerBound() == null && range.upperBound() == null) {
      return new KeyRange(prefix, Bytes.computePrefixEnd(prefix), descending, rowTableId);
    }
    return new KeyRange(
            computeStartKey(codec, range, prefix),
            computeEndKey(codec, range, prefix),
            descending,
            rowTableId)
        .withPartition(Keys.getPartitionId(prefix));
  }

  private static byte[] computeStartKey(KeyCodec codec, ScanRange range, byte[] prefix) {
    ScanRange.Bound bound = range.lowerBound();
    if (bound == null) {
      return prefix;
    }
    byte[] key = requireNonNull(encodeBound(codec, range, bound.value()));
    return bound.inclusive() ? key : Bytes.computePrefixEnd(key);
  }

  /** Without an upper bound, the range ends before NULL, which sorts last. */
  private static byte[] computeEndKey(KeyCodec codec, ScanRange range, byte[] prefix) {
    ScanRange.Bound bound = range.upperBound();
    byte[] key = encodeBound(codec, range, bound == null ? null : bound.value());
    if (key == null) {
      return Bytes.computePrefixEnd(prefix);
    }
    return bound != null && bound.inclusive() ? Bytes.computePrefixEnd(key) : key;
  }

  private static byte @Nullable [] encodeBound(
      KeyCodec codec, ScanRange range, @Nullable Object value) {
    @Nullable Object[] values =
        Arrays.copyOf(range.prefixValues(), range.prefixValues().length + 1, Object[].class);
    values[values.length - 1] = value;
    return encodeValues(codec, range, values);
  }

  /** In an index entry, the primary key follows the indexed columns. */
  private static byte @Nullable [] encodeValues(
      KeyCodec codec, ScanRange range, @Nullable Object[] values) {
    int columnCount = codec.getColumnCount();
    if (values.length <= columnCount) {
      return codec.encodePrefix(values);
    }
    byte[] indexed = codec.encodePrefix(Arrays.copyOf(values, columnCount));
    byte[] primary =
        range
            .table()
            .getPrimaryKeyCodec()
            .encodePrefix(Arrays.copyOfRange(values, columnCount, values.length));
    if (indexed == null || primary == null) {
      return null;
    }
    var key = new ByteWriter(indexed.length + primary.length);
    key.writeRaw(indexed);
    key.writeRaw(primary, Keys.HEADER_LENGTH, primary.length - Keys.HEADER_LENGTH);
    return key.toByteArray();
  }
}
