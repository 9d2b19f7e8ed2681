package io.kindb.catalog;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a table's rows.
 *
 * <pre>
 * value:   version(8) payload
 * payload: keyStamp(8) format(1) [creationStamp(8) count (columnId stamp(8))*]
 *          columnCount nullBitmap values
 * </pre>
 *
 * A row may have more or fewer columns than the catalog version that reads it. Its {@link
 * Row#backfillStamp} is stored as the stamp of a column that no table has, so the next write drops
 * it. So is the rest of its {@link BackfillMark}.
 */
public final class RowCodec {
  /** The limit on a row's payload. */
  public static final int MAX_PAYLOAD_LENGTH = 8 << 20;

  private static final int FORMAT_UNCHANGED_STAMPS = 1;
  private static final int FORMAT_CHANGED_STAMPS = 2;
  private static final int BACKFILL_STAMP_COLUMN_ID = 16_383;

  /** Its stamp is {@link BackfillMark#columnId}, and it precedes the timestamps. */
  private static final int BACKFILLED_COLUMN_ID = 16_382;

  /** The stamp of this id plus that of a column is the column's timestamp. */
  private static final int FIRST_TIMESTAMP_ID = 8_192;

  /** Has all columns, even if the codec decodes only the first ones. */
  private final List<Column> allColumns;

  private final DataType[] dataTypes;
  private final boolean[] dropped;
  private final @Nullable Object[] missingValues;

  /** For each column id, the encoded length of the missing values from that column on. */
  private final long[] missingSuffixLengths;

  RowCodec(List<Column> columns) {
    this(columns, columns.size());
  }

  /** Creates a codec of the first {@code columnCount} of a table's {@code columns}. */
  RowCodec(List<Column> columns, int columnCount) {
    allColumns = columns;
    dataTypes = new DataType[columnCount];
    dropped = new boolean[columnCount];
    missingValues = new Object[columnCount];
    missingSuffixLengths = new long[columnCount + 1];
    for (Column column : columns.subList(0, columnCount)) {
      DataType dataType = column.type().dataType();
      byte[] missingValue = column.missingValue();
      dataTypes[column.id()] = dataType;
      dropped[column.id()] = column.state() == ElementState.DROPPED;
      if (missingValue != null) {
        missingValues[column.id()] = SharedArrays.decodeValue(missingValue, dataType);
        missingSuffixLengths[column.id()] = dropped[column.id()] ? 0 : missingValue.length;
      }
    }
    for (int columnId = columnCount - 1; columnId >= 0; columnId--) {
      missingSuffixLengths[columnId] += missingSuffixLengths[columnId + 1];
    }
  }

  /**
   * Returns about the length of {@code storedValue} after an update, which stores the defaults of
   * the columns that were added since.
   */
  public int estimateUpdatedLength(byte[] storedValue) {
    if (missingSuffixLengths[0] == 0) {
      return storedValue.length;
    }
    var reader = new ByteReader(storedValue);
    skipStamps(reader);
    int storedCount = Math.min(reader.readVarInt(), dataTypes.length);
    return Math.clamp(storedValue.length + missingSuffixLengths[storedCount], 0, Integer.MAX_VALUE);
  }

  public static long getVersion(byte[] storedValue) {
    return Bytes.getLong(storedValue, 0);
  }

  public static long getKeyStamp(byte[] storedValue) {
    return Bytes.getLong(storedValue, Long.BYTES);
  }

  public static long getCreationStamp(byte[] storedValue) {
    return storedValue[2 * Long.BYTES] == FORMAT_UNCHANGED_STAMPS
        ? getKeyStamp(storedValue)
        : Bytes.getLong(storedValue, 2 * Long.BYTES + 1);
  }

  /** Returns the version and the key stamp of {@code storedValue}, in the same format. */
  public static byte[] copyHeader(byte[] storedValue) {
    return Arrays.copyOf(storedValue, 2 * Long.BYTES);
  }

  /** Returns whether {@code value} is a result of {@link #copyHeader}. Every row is longer. */
  public static boolean isHeaderOnly(byte[] value) {
    return value.length == 2 * Long.BYTES;
  }

  /** Returns the value that stores {@code payload} at {@code version}. */
  public static byte[] createStoredValue(long version, byte[] payload) {
    byte[] value = new byte[Long.BYTES + payload.length];
    Bytes.setLong(value, 0, version);
    System.arraycopy(payload, 0, value, Long.BYTES, payload.length);
    return value;
  }

  /**
   * Throws SQLSTATE 54000 if the payload exceeds {@link #MAX_PAYLOAD_LENGTH}, not counting the
   * stamps that an inserted row lacks.
   */
  public byte[] encodePayload(Row row) {
    long minLength = 0;
    for (Object value : row.values()) {
      minLength +=
          value instanceof String text
              ? text.length()
              : value instanceof byte[] bytes ? bytes.length : 0;
    }
    // Encoding takes several times the row's size. Half of these values may be of dropped columns.
    if (minLength > 2L * MAX_PAYLOAD_LENGTH) {
      throw createSizeError(minLength);
    }
    byte[] payload = encodePayloadWithoutLimit(row);
    if (payload.length > MAX_PAYLOAD_LENGTH) {
      var stamps = new ByteWriter(160);
      writeStamps(stamps, row, null);
      int insertedLength = payload.length - stamps.toByteArray().length + Long.BYTES + 1;
      if (insertedLength > MAX_PAYLOAD_LENGTH) {
        throw createSizeError(insertedLength);
      }
    }
    return payload;
  }

  private static SqlException createSizeError(long length) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "row is too big: size %d, maximum size %d".formatted(length, MAX_PAYLOAD_LENGTH));
  }

  /**
   * For a cascade step, which must not fail (I9). It adds stamps to the row, and the defaults of
   * columns that were added since the row was stored.
   */
  public byte[] encodePayloadWithoutLimit(Row row) {
    return encodeBackfilledPayload(row, null);
  }

  /** As {@link #encodePayloadWithoutLimit}, with {@code mark} unless that is null. */
  public byte[] encodeBackfilledPayload(Row row, @Nullable BackfillMark mark) {
    var writer = new ByteWriter(160);
    writeStamps(writer, row, mark);
    writeValues(writer, row.values());
    return writer.toByteArray();
  }

  public Row decodeRow(byte[] key, byte[] storedValue) {
    var reader = new ByteReader(storedValue);
    long version = reader.readLong();
    long keyStamp = reader.readLong();
    int format = reader.readByte();
    if (format == FORMAT_UNCHANGED_STAMPS) {
      return new Row(key, version, keyStamp, keyStamp, Row.NO_STAMPS, readAllValues(reader));
    }
    checkInvariant(format == FORMAT_CHANGED_STAMPS, "unknown row format=%d", format);
    long creationStamp = reader.readLong();
    long[] columnStamps = new long[dataTypes.length];
    long backfillStamp = 0;
    for (int count = reader.readVarInt(); count > 0; count--) {
      int columnId = reader.readVarInt();
      long stamp = reader.readLong();
      if (columnId < columnStamps.length) {
        columnStamps[columnId] = stamp;
      } else if (columnId == BACKFILL_STAMP_COLUMN_ID) {
        backfillStamp = stamp;
      }
    }
    @Nullable Object[] values = readAllValues(reader);
    Map<Integer, Long> pendingTimestamps =
        backfillStamp == 0 ? Map.of() : applyTimestamps(storedValue, values);
    return new Row(
        key,
        version,
        keyStamp,
        creationStamp,
        columnStamps,
        values,
        backfillStamp,
        pendingTimestamps);
  }

  /**
   * Gives {@code values} the timestamps of the row's {@link BackfillMark}, if they are in effect.
   * Returns them instead if its block is still open.
   */
  private Map<Integer, Long> applyTimestamps(byte[] storedValue, @Nullable Object[] values) {
    var reader = new ByteReader(storedValue);
    reader.skip(3 * Long.BYTES + 1);
    boolean isInEffect = false;
    Map<Integer, Long> pendingTimestamps = null;
    for (int count = reader.readVarInt(); count > 0; count--) {
      int id = reader.readVarInt();
      long stamp = reader.readLong();
      int columnId = id - FIRST_TIMESTAMP_ID;
      if (id == BACKFILLED_COLUMN_ID && stamp < allColumns.size()) {
        Column backfilled = allColumns.get((int) stamp);
        isInEffect = backfilled.isOrWasPublic();
        if (!isInEffect && backfilled.state() == ElementState.WRITE_ONLY) {
          pendingTimestamps = new TreeMap<>();
        }
      } else if (isInEffect && columnId < values.length) {
        values[columnId] = stamp;
      } else if (pendingTimestamps != null && columnId < values.length) {
        pendingTimestamps.put(columnId, stamp);
      }
    }
    return pendingTimestamps == null ? Map.of() : pendingTimestamps;
  }

  /** Returns {@code values} as this version reads a stored row that has more or fewer columns. */
  public @Nullable Object[] resizeValues(@Nullable Object[] values) {
    @Nullable Object[] resized = missingValues.clone();
    System.arraycopy(values, 0, resized, 0, Math.min(values.length, resized.length));
    return resized;
  }

  private static void writeStamps(ByteWriter writer, Row row, @Nullable BackfillMark mark) {
    writer.writeLong(row.keyStamp());
    long[] stamps = row.columnStamps();
    if (stamps.length == 0 && mark == null) {
      writer.writeByte(FORMAT_UNCHANGED_STAMPS);
      return;
    }
    writer.writeByte(FORMAT_CHANGED_STAMPS);
    writer.writeLong(row.creationStamp());
    int timestampCount = mark == null ? 0 : mark.timestampsByColumnId().size();
    int changedCount = (mark == null ? 0 : 1) + (timestampCount == 0 ? 0 : 1 + timestampCount);
    for (long stamp : stamps) {
      changedCount += stamp == 0 ? 0 : 1;
    }
    writer.writeVarInt(changedCount);
    for (int columnId = 0; columnId < stamps.length; columnId++) {
      if (stamps[columnId] != 0) {
        writer.writeVarInt(columnId);
        writer.writeLong(stamps[columnId]);
      }
    }
    if (mark != null) {
      writeMark(writer, mark);
    }
  }

  private static void writeMark(ByteWriter writer, BackfillMark mark) {
    writer.writeVarInt(BACKFILL_STAMP_COLUMN_ID);
    writer.writeLong(mark.stamp());
    if (!mark.timestampsByColumnId().isEmpty()) {
      writer.writeVarInt(BACKFILLED_COLUMN_ID);
      writer.writeLong(mark.columnId());
    }
    mark.timestampsByColumnId()
        .forEach(
            (columnId, timestamp) -> {
              writer.writeVarInt(FIRST_TIMESTAMP_ID + columnId);
              writer.writeLong(timestamp);
            });
  }

  private void writeValues(ByteWriter writer, @Nullable Object[] values) {
    writer.writeVarInt(dataTypes.length);
    int bitmapOffset = writer.getSize();
    for (int columnId = 0; columnId < dataTypes.length; columnId += Byte.SIZE) {
      writer.writeByte(0);
    }
    for (int columnId = 0; columnId < dataTypes.length; columnId++) {
      Object value = values[columnId];
      if (value == null || dropped[columnId]) {
        writer.getBuffer()[bitmapOffset + columnId / Byte.SIZE] |=
            (byte) (1 << (columnId % Byte.SIZE));
      } else {
        ValueCodec.writeValue(writer, dataTypes[columnId], value);
      }
    }
  }

  /** Decodes the columns that {@code isNeeded} selects by id, and sets the others to any value. */
  void decodeColumns(byte[] storedValue, boolean[] isNeeded, @Nullable Object[] values) {
    var reader = new ByteReader(storedValue);
    boolean hasTimestamps = skipStamps(reader);
    readValues(reader, isNeeded, values);
    if (hasTimestamps) {
      applyTimestamps(storedValue, values);
    }
  }

  /** Returns whether the row has a {@link BackfillMark} with timestamps. */
  private static boolean skipStamps(ByteReader reader) {
    boolean hasTimestamps = false;
    reader.skip(2 * Long.BYTES);
    if (reader.readByte() == FORMAT_CHANGED_STAMPS) {
      reader.skip(Long.BYTES);
      for (int count = reader.readVarInt(); count > 0; count--) {
        hasTimestamps |= reader.readVarInt() == BACKFILLED_COLUMN_ID;
        reader.skip(Long.BYTES);
      }
    }
    return hasTimestamps;
  }

  private @Nullable Object[] readAllValues(ByteReader reader) {
    @Nullable Object[] values = new Object[dataTypes.length];
    readValues(reader, null, values);
    return values;
  }

  /** A null {@code isNeeded} selects all columns. */
  private void readValues(
      ByteReader reader, boolean @Nullable [] isNeeded, @Nullable Object[] values) {
    byte[] storedValue = reader.getBuffer();
    int storedCount = reader.readVarInt();
    int bitmapOffset = reader.skip(Math.ceilDiv(storedCount, Byte.SIZE));
    for (int columnId = 0; columnId < dataTypes.length; columnId++) {
      if (columnId >= storedCount) {
        values[columnId] = missingValues[columnId];
      } else if ((storedValue[bitmapOffset + columnId / Byte.SIZE] & (1 << (columnId % Byte.SIZE)))
          != 0) {
        values[columnId] = null;
      } else if (isNeeded == null || isNeeded[columnId]) {
        values[columnId] = ValueCodec.readValue(reader, dataTypes[columnId]);
      } else {
        ValueCodec.skipValue(reader, dataTypes[columnId]);
      }
    }
  }
}
