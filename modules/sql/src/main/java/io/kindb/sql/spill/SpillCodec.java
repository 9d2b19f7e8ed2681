package io.kindb.sql.spill;

import io.kindb.catalog.DataType;
import io.kindb.catalog.Interval;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.ValueCodec;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.sql.type.ObjectReference;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows by the Java classes of their values, since an operator does not know the types of
 * all its columns.
 */
final class SpillCodec {
  private static final List<Class<?>> SCALAR_CLASSES =
      List.of(
          Long.class,
          String.class,
          Boolean.class,
          Double.class,
          BigDecimal.class,
          UUID.class,
          byte[].class,
          Interval.class);
  private static final List<DataType> SCALAR_TYPES =
      List.of(
          DataType.BIGINT,
          DataType.TEXT,
          DataType.BOOLEAN,
          DataType.DOUBLE,
          DataType.NUMERIC,
          DataType.UUID,
          DataType.BYTEA,
          DataType.INTERVAL);

  private static final int NULL_TAG = 0;
  private static final int ROW_TAG = 1;
  private static final int ARRAY_TAG = 2;
  private static final int REFERENCE_TAG = 3;
  private static final int HANDLE_TAG = 4;
  private static final int FIRST_SCALAR_TAG = 5;

  private SpillCodec() {}

  static void writeRow(ByteWriter writer, @Nullable Object[] row) {
    writer.writeVarInt(row.length);
    for (Object value : row) {
      writeValue(writer, value);
    }
  }

  private static void writeValue(ByteWriter writer, @Nullable Object value) {
    switch (value) {
      case null -> writer.writeByte(NULL_TAG);
      case Object[] fields -> {
        writer.writeByte(ROW_TAG);
        writeRow(writer, fields);
      }
      case List<?> elements -> {
        writer.writeByte(ARRAY_TAG);
        writeRow(writer, elements.toArray());
      }
      case ObjectReference(long oid, String name) -> {
        writer.writeByte(REFERENCE_TAG);
        writer.writeVarLong(oid);
        writer.writeString(name);
      }
      // Each read decodes a committed row anew, but its transaction knows any other by identity.
      case Row handle when handle.version() != 0 -> {
        writer.writeByte(HANDLE_TAG);
        writeHandle(writer, handle);
      }
      default -> {
        int index = SCALAR_CLASSES.indexOf(value.getClass());
        if (index < 0) {
          throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "rows exceed the statement's memory, and a temporary file cannot hold a value of class "
                  + value.getClass().getSimpleName());
        }
        writer.writeByte(FIRST_SCALAR_TAG + index);
        ValueCodec.writeValue(writer, SCALAR_TYPES.get(index), value);
      }
    }
  }

  static @Nullable Object[] readRow(ByteReader reader) {
    @Nullable Object[] row = new Object[reader.readVarInt()];
    for (int index = 0; index < row.length; index++) {
      int tag = reader.readByte();
      row[index] =
          switch (tag) {
            case NULL_TAG -> null;
            case ROW_TAG -> readRow(reader);
            case ARRAY_TAG -> Arrays.asList(readRow(reader));
            case REFERENCE_TAG -> new ObjectReference(reader.readVarLong(), reader.readString());
            case HANDLE_TAG -> readHandle(reader);
            default -> ValueCodec.readValue(reader, SCALAR_TYPES.get(tag - FIRST_SCALAR_TAG));
          };
    }
    return row;
  }

  private static void writeHandle(ByteWriter writer, Row handle) {
    writer.writeVarInt(handle.columnStamps().length);
    Arrays.stream(handle.columnStamps()).forEach(writer::writeLong);
    writer.writeBytes(handle.key());
    writer.writeLong(handle.version());
    writer.writeLong(handle.keyStamp());
    writer.writeLong(handle.creationStamp());
    writeRow(writer, handle.values());
    writer.writeLong(handle.backfillStamp());
    writer.writeVarInt(handle.pendingTimestamps().size());
    handle
        .pendingTimestamps()
        .forEach(
            (columnId, timestamp) -> {
              writer.writeVarInt(columnId);
              writer.writeLong(timestamp);
            });
  }

  private static Map<Integer, Long> readTimestamps(ByteReader reader) {
    var timestamps = new TreeMap<Integer, Long>();
    for (int count = reader.readVarInt(); count > 0; count--) {
      timestamps.put(reader.readVarInt(), reader.readLong());
    }
    return timestamps.isEmpty() ? Map.of() : timestamps;
  }

  private static Row readHandle(ByteReader reader) {
    long[] columnStamps = new long[reader.readVarInt()];
    Arrays.setAll(columnStamps, _ -> reader.readLong());
    return new Row(
        reader.readBytes(),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        columnStamps,
        readRow(reader),
        reader.readLong(),
        readTimestamps(reader));
  }
}
