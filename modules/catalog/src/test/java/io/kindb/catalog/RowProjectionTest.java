package io.kindb.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.ByteWriter;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowProjectionTest {
  private static final List<Column> COLUMNS =
      List.of(
          createColumn(0, DataType.BIGINT),
          createColumn(1, DataType.INTEGER),
          createColumn(2, DataType.TEXT));

  private static final List<byte[]> STORED_ROWS =
      List.of(
          encodeRow(1L, -5L, "a"),
          encodeRow(2L, 7L, "b"),
          encodeRow(3L, null, "b"),
          encodeRow(4L, 7L, null));

  @Test
  void mergesEqualRowsAndKeepsTheirCount() {
    assertThat(applyProjection(new int[] {2}))
        .containsExactly(
            new Object[] {null, null, "a"},
            new Object[] {null, null, "b"},
            new Object[] {null, null, "b"},
            new Object[3]);
    assertThat(applyProjection(new int[0])).hasSize(4);
  }

  @Test
  void conditionRejectsNullAndComparesByValue() {
    var zero = new ByteWriter();
    ValueCodec.writeKey(zero, DataType.INTEGER, 0L);
    var negative = new RowProjection.Condition(1, zero.toByteArray(), true, false, false);
    var nonZero = new RowProjection.Condition(1, zero.toByteArray(), true, false, true);
    assertThat(applyProjection(new int[] {0}, negative))
        .extracting(row -> row[0])
        .containsExactly(1L);
    assertThat(applyProjection(new int[] {0}, nonZero))
        .extracting(row -> row[0])
        .containsExactly(1L, 2L, 4L);
  }

  @Test
  void mergesResultsUpToRowCount() {
    var projection = new RowProjection(COLUMNS, new int[] {1}, List.of());
    var results = new ArrayDeque<>(Collections.nCopies(3, projection.encodeRows(STORED_ROWS)));
    assertThat(projection.decodeRows(projection.mergeResults(results, 5)))
        .extracting(row -> row[1])
        .containsExactly(-5L, -5L, 7L, 7L, 7L, 7L, null, null);
    assertThat(results).hasSize(1);
  }

  @Test
  void skipsUnusedValuesAndChangedStamps() {
    Object[] values = {
      -300L, 1L, 2.5, "text", new byte[200], new BigDecimal("1.50"), true, List.of(1L), null, "last"
    };
    DataType[] types = {
      DataType.BIGINT,
      DataType.TIMESTAMP,
      DataType.DOUBLE,
      DataType.TEXT,
      DataType.BYTEA,
      DataType.NUMERIC,
      DataType.BOOLEAN,
      DataType.INTEGER_ARRAY,
      DataType.TEXT,
      DataType.TEXT
    };
    List<Column> columns =
        IntStream.range(0, types.length).mapToObj(id -> createColumn(id, types[id])).toList();
    var row = new Row(new byte[0], 0, 1, 2, new long[] {0, 3}, values);
    byte[] storedValue = RowCodec.createStoredValue(1, new RowCodec(columns).encodePayload(row));
    for (int columnId = 0; columnId < values.length; columnId++) {
      var projection = new RowProjection(columns, new int[] {columnId}, List.of());
      assertThat(
              projection.decodeRows(projection.encodeRows(List.of(storedValue)))
                  .getFirst()[columnId])
          .isEqualTo(values[columnId]);
    }
  }

  private static List<Object[]> applyProjection(
      int[] columnIds, RowProjection.Condition... conditions) {
    var projection = new RowProjection(COLUMNS, columnIds, List.of(conditions));
    return projection.decodeRows(projection.encodeRows(STORED_ROWS));
  }

  private static byte[] encodeRow(Object... values) {
    var row = new Row(new byte[0], 0, 1, 1, Row.NO_STAMPS, values);
    return RowCodec.createStoredValue(1, new RowCodec(COLUMNS).encodePayload(row));
  }

  private static Column createColumn(int id, DataType type) {
    return new Column(
        id,
        "c" + id,
        ColumnType.of(type),
        false,
        null,
        null,
        Column.Identity.NONE,
        0,
        false,
        ElementState.PUBLIC);
  }
}
