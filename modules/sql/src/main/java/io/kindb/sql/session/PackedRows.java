package io.kindb.sql.session;

import io.kindb.catalog.HeapSizes;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rows that are read once, with integers and short strings encoded in a fraction of their heap. */
final class PackedRows {
  private static final int MAX_ENCODED_LENGTH = 256;
  private static final int NULL_TAG = 0;
  private static final int INTEGER_TAG = 1;
  private static final int STRING_TAG = 2;
  private static final int OBJECT_TAG = 3;

  private final ArrayDeque<Object> objects = new ArrayDeque<>(0);
  private final ByteReader reader;
  private long heapBytes;
  private int remainingRowCount;

  PackedRows(List<@Nullable Object[]> rows) {
    var writer = new ByteWriter(64);
    for (@Nullable Object[] row : rows) {
      writer.writeVarInt(row.length);
      for (Object value : row) {
        writeValue(writer, value);
      }
    }
    reader = new ByteReader(writer.toByteArray());
    heapBytes += writer.getSize();
    remainingRowCount = rows.size();
  }

  long getHeapBytes() {
    return heapBytes;
  }

  boolean hasRow() {
    return remainingRowCount > 0;
  }

  @Nullable Object[] readRow() {
    remainingRowCount--;
    @Nullable Object[] row = new Object[reader.readVarInt()];
    for (int index = 0; index < row.length; index++) {
      row[index] =
          switch (reader.readByte()) {
            case NULL_TAG -> null;
            case INTEGER_TAG -> reader.readVarLong();
            case STRING_TAG -> reader.readString();
            default -> objects.remove();
          };
    }
    return row;
  }

  private void writeValue(ByteWriter writer, @Nullable Object value) {
    switch (value) {
      case null -> writer.writeByte(NULL_TAG);
      case Long number -> {
        writer.writeByte(INTEGER_TAG);
        writer.writeVarLong(number);
      }
      case String text when text.length() <= MAX_ENCODED_LENGTH -> {
        writer.writeByte(STRING_TAG);
        writer.writeString(text);
      }
      default -> {
        writer.writeByte(OBJECT_TAG);
        objects.add(value);
        heapBytes += HeapSizes.estimateValueBytes(value);
      }
    }
  }
}
