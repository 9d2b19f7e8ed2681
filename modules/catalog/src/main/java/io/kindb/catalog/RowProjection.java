package io.kindb.catalog;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Since;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenCustomHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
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
 * @param summedColumnIds kept integer columns of which the reader needs only the sums and the
 *     NULLs. See {@link PartialSums}
 */
public record RowProjection(
    List<Column> columns,
    int[] columnIds,
    List<Condition> conditions,
    @Since(6) int[] summedColumnIds) {
  /** A longer tuple is seldom repeated, and is not worth its hash. */
  private static final int MAX_MERGED_TUPLE_BYTES = 1 << 10;

  /** Limits the time of one merge of results. */
  private static final int MAX_MERGED_RESULT_BYTES = 64 << 10;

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

  /**
   * The result for the first {@code rowCount} stored rows.
   *
   * @param requiredBytes the limit that one more row needs, if there is one
   */
  public record Result(byte[] encoded, int rowCount, int requiredBytes) {}

  public RowProjection(List<Column> columns, int[] columnIds, List<Condition> conditions) {
    this(columns, columnIds, conditions, new int[0]);
  }

  /** Applies the projection to stored rows, and encodes the result. */
  public byte[] encodeRows(List<byte[]> storedValues) {
    return encodeFirstRows(storedValues, Integer.MAX_VALUE).encoded;
  }

  /** As {@link #encodeRows}, for as many rows as give a result of about {@code maxBytes}. */
  public Result encodeFirstRows(List<byte[]> storedValues, int maxBytes) {
    var result = new ByteWriter();
    if (columnIds.length == 0 && conditions.isEmpty()) {
      result.writeVarInt(storedValues.size());
      return new Result(result.toByteArray(), storedValues.size(), 0);
    }
    boolean[] isNeeded = selectNeededColumns();
    var codec = new RowCodec(columns, isNeeded.length);
    @Nullable Object[] values = new Object[isNeeded.length];
    var scratch = new ByteWriter();
    var countsByTuple = createTupleCounts();
    var sums = new PartialSums(summedColumnIds);
    int rowCount = 0;
    int byteCount = 0;
    for (; rowCount < storedValues.size(); rowCount++) {
      codec.decodeColumns(storedValues.get(rowCount), isNeeded, values);
      if (!satisfiesConditions(columns, conditions, values, scratch)) {
        continue;
      }
      encodeTuple(values, scratch);
      int tupleBytes = scratch.getSize() + sums.getMaxGrowthBytes();
      byteCount += tupleBytes;
      if (byteCount > maxBytes) {
        break;
      } else if (scratch.getSize() > MAX_MERGED_TUPLE_BYTES) {
        result.writeVarInt(1);
        result.writeRaw(scratch.getBuffer(), 0, scratch.getSize());
      } else if (summedColumnIds.length == 0) {
        byteCount -= countsByTuple.addTo(scratch.toByteArray(), 1) > 0 ? tupleBytes : 0;
      } else {
        encodeTuple(sums.clearSummands(values), scratch);
        byte[] tuple = scratch.toByteArray();
        if (sums.addRow(tuple, values) && countsByTuple.addTo(tuple, 1) > 0) {
          byteCount -= tupleBytes;
        }
      }
    }
    for (@Nullable Object[] row : sums.listRows()) {
      encodeTuple(row, scratch);
      countsByTuple.addTo(scratch.toByteArray(), 1);
    }
    writeTuples(countsByTuple, result);
    return new Result(result.toByteArray(), rowCount, byteCount);
  }

  /**
   * Removes the first of {@code results}, and further ones while they have fewer than {@code
   * maxRowCount} rows and are small. Returns them as one result, in which equal rows are merged.
   */
  public byte[] mergeResults(Queue<byte[]> results, int maxRowCount) {
    if (results.size() == 1 || results.element().length > MAX_MERGED_RESULT_BYTES) {
      return results.remove();
    }
    var countsByTuple = createTupleCounts();
    int totalRowCount = 0;
    int byteCount = 0;
    while (!results.isEmpty()
        && totalRowCount < maxRowCount
        && results.element().length <= MAX_MERGED_RESULT_BYTES - byteCount) {
      byte[] encoded = results.remove();
      byteCount += encoded.length;
      for (var reader = new ByteReader(encoded); reader.getRemaining() > 0; ) {
        int rowCount = reader.readVarInt();
        int startOffset = encoded.length - reader.getRemaining();
        for (int columnId : columnIds) {
          if (reader.readBoolean()) {
            ValueCodec.skipValue(reader, getDataType(columnId));
          }
        }
        countsByTuple.addTo(
            Arrays.copyOfRange(encoded, startOffset, encoded.length - reader.getRemaining()),
            rowCount);
        totalRowCount += rowCount;
      }
    }
    var merged = new ByteWriter();
    writeTuples(countsByTuple, merged);
    return merged.toByteArray();
  }

  private static Object2IntLinkedOpenCustomHashMap<byte[]> createTupleCounts() {
    return new Object2IntLinkedOpenCustomHashMap<>(ByteArrays.HASH_STRATEGY);
  }

  private static void writeTuples(Map<byte[], Integer> countsByTuple, ByteWriter result) {
    countsByTuple.forEach(
        (tuple, rowCount) -> {
          result.writeVarInt(rowCount);
          result.writeRaw(tuple);
        });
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
  private boolean[] selectNeededColumns() {
    int[] neededIds =
        IntStream.concat(IntStream.of(columnIds), conditions.stream().mapToInt(Condition::columnId))
            .toArray();
    boolean[] isNeeded = new boolean[1 + IntStream.of(neededIds).max().orElseThrow()];
    for (int columnId : neededIds) {
      isNeeded[columnId] = true;
    }
    return isNeeded;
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

  private void encodeTuple(@Nullable Object[] values, ByteWriter scratch) {
    scratch.truncate(0);
    for (int columnId : columnIds) {
      Object value = values[columnId];
      scratch.writeBoolean(value != null);
      if (value != null) {
        ValueCodec.writeValue(scratch, getDataType(columnId), value);
      }
    }
  }

  private DataType getDataType(int columnId) {
    return columns.get(columnId).type().dataType();
  }
}
