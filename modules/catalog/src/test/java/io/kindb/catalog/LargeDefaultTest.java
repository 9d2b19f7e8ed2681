package io.kindb.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.ByteWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

class LargeDefaultTest {
  @Test
  void schemaVersionsShareTheDecodedValue() {
    List<Column> columns = List.of(createColumn(), createColumn());
    assertThat(decodeDefault(columns.getFirst()))
        .withFailMessage("the default was decoded twice")
        .isSameAs(decodeDefault(columns.getLast()));
  }

  private static Column createColumn() {
    var writer = new ByteWriter();
    ValueCodec.writeValue(writer, DataType.TEXT, "x".repeat(100_000));
    return new Column(
        0,
        "body",
        new ColumnType(DataType.TEXT, -1, null),
        false,
        null,
        writer.toByteArray(),
        Column.Identity.NONE,
        0,
        false,
        ElementState.PUBLIC);
  }

  private static Object decodeDefault(Column column) {
    return new RowCodec(List.of(column)).resizeValues(new Object[0])[0];
  }
}
