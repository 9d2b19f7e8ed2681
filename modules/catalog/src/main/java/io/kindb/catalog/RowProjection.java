package io.kindb.catalog;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a table scan that runs where the rows are stored: it drops the rows that fail a
 * condition, keeps only some columns, and merges the rows that are then equal. It describes the
 * table's columns itself, so it applies under any catalog version, as a pinned read needs.
 *
 * <pre>
 * result: (rowCount (isPresent(1) [value])*)*
 * </pre>
 *
 * @param columns all columns of the table, by id
 * @param columnIds the columns to keep
 */
public record RowProjection(List<Column> columns, int[] columnIds, List<Condition> conditions) {
  /**
   * Requires that a column is not NULL, and that it compares with a value as one of the flags says.
   *
   * @param key the value in {@link ValueCodec#writeKey} form
   */
  public record Condition(
      int columnId, byte[] key, boolean acceptsLess, boolean acceptsEqual, boolean acceptsGreater) {
    boolean acceptsKey(ByteWriter columnKey) {
      int order =
          Arrays.compareUnsigned(columnKey.getBuffer(), 0, columnKey.getSize(), key, 0, key.length);
      return order < 0 ? acceptsLess : order == 0 ? acceptsEqual : acceptsGreater;
    }
  }

  /** Applies the projection to stored rows, and encodes the result. */
  public byte[] encodeRows(List<byte[]> storedValues) {
    var result = new ByteWriter();
    if (columnIds.length == 0 && conditions.isEmpty()) {
      result.writeVarInt(storedValues.size());
      return result.toByteArray();
    }
    var codec = new RowCodec(columns.subList(0, countDecodedColumns()));
    var scratch = new ByteWriter();
    var countsByTuple = new LinkedHashMap<ByteBuffer, Integer>();
    for (byte[] storedValue : storedValues) {
      @Nullable Object[] values = codec.decodeRow(storedValue, storedValue).values();
      if (satisfiesConditions(columns, conditions, values, scratch)) {
        countsByTuple.merge(encodeTuple(values, scratch), 1, Integer::sum);
      }
    }
    countsByTuple.forEach(
        (tuple, rowCount) -> {
          result.writeVarInt(rowCount);
          result.writeRaw(tuple.array(), tuple.arrayOffset(), tuple.limit());
        });
    return result.toByteArray();
  }

  /**
   * Returns the rows' values by column id, with NULL in other columns. Equal rows are adjacent, and
   * one array.
   */
  public List<@Nullable Object[]> decodeRows(byte[] encoded) {
    var reader = new ByteReader(encoded);
    var rows = new ArrayList<@Nullable Object[]>();
    while (reader.getRemaining() > 0) {
      int rowCount = reader.readVarInt();
      @Nullable Object[] values = new Object[columns.size()];
      for (int columnId : columnIds) {
        values[columnId] =
            reader.readBoolean() ? ValueCodec.readValue(reader, getDataType(columnId)) : null;
      }
      for (int count = 0; count < rowCount; count++) {
        rows.add(values);
      }
    }
    return rows;
  }

  /**
   * Values are stored in the order of their ids, so those after the last needed one are skipped.
   */
  private int countDecodedColumns() {
    return 1
        + IntStream.concat(
                IntStream.of(columnIds), conditions.stream().mapToInt(Condition::columnId))
            .max()
            .orElseThrow();
  }

  static boolean satisfiesConditions(
      List<Column> columns,
      List<Condition> conditions,
      @Nullable Object[] values,
      ByteWriter scratch) {
    for (Condition condition : conditions) {
      Object value = values[condition.columnId];
      if (value == null) {
        return false;
      }
      scratch.truncate(0);
      ValueCodec.writeKey(scratch, columns.get(condition.columnId).type().dataType(), value);
      if (!condition.acceptsKey(scratch)) {
        return false;
      }
    }
    return true;
  }

  private ByteBuffer encodeTuple(@Nullable Object[] values, ByteWriter scratch) {
    scratch.truncate(0);
    for (int columnId : columnIds) {
      Object value = values[columnId];
      scratch.writeBoolean(value != null);
      if (value != null) {
        ValueCodec.writeValue(scratch, getDataType(columnId), value);
      }
    }
    return ByteBuffer.wrap(scratch.toByteArray());
  }

  private DataType getDataType(int columnId) {
    return columns.get(columnId).type().dataType();
  }
}
