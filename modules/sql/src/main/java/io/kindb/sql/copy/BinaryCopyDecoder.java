package io.kindb.sql.copy;

import io.kindb.catalog.Column;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the binary format of COPY FROM: a header, rows of length-prefixed fields, and a trailer.
 */
final class BinaryCopyDecoder implements RowDecoder {
  private static final int MAX_ROW_BYTES = 16 << 20;
  private static final int CRITICAL_FLAGS = 0xFFFF0000;

  private final String tableName;
  private final List<Column> columns;
  private final List<TypeCodec> codecs;
  private final int[] fieldOffsets;

  /** Holds the unread input between its position and its limit. */
  private ByteBuffer input = ByteBuffer.allocate(0);

  private long lineNumber;
  private boolean headerRead;
  private boolean trailerRead;
  private boolean inputEnded;

  BinaryCopyDecoder(String tableName, List<Column> columns) {
    this.tableName = tableName;
    this.columns = columns;
    codecs = columns.stream().map(column -> TypeCodec.of(SqlType.of(column.type()))).toList();
    fieldOffsets = new int[columns.size()];
  }

  @Override
  public void append(byte[] chunk) {
    inputEnded = chunk.length == 0;
    if (input.capacity() - input.limit() < chunk.length) {
      input = ByteBuffer.allocate(input.remaining() * 5 / 4 + chunk.length).put(input).flip();
    }
    int end = input.limit();
    input.limit(end + chunk.length).put(end, chunk);
  }

  @Override
  public int trimBuffer() {
    if (input.capacity() > 2 * input.remaining() + MAX_SPARE_BYTES) {
      input = ByteBuffer.allocate(input.remaining()).put(input).flip();
    }
    return input.capacity();
  }

  @Override
  public boolean readRow() {
    headerRead = headerRead || readHeader();
    if (headerRead && !trailerRead && readFields()) {
      lineNumber++;
      return true;
    }
    if (trailerRead ? input.hasRemaining() : inputEnded && (input.hasRemaining() || !headerRead)) {
      throw createFormatError(
          trailerRead ? "received copy data after EOF marker" : "unexpected EOF in COPY data");
    }
    return false;
  }

  @Override
  public boolean isInputEnded() {
    return inputEnded;
  }

  @Override
  public @Nullable Object getField(int columnIndex) {
    int start = fieldOffsets[columnIndex] + Integer.BYTES;
    int length = input.getInt(fieldOffsets[columnIndex]);
    try {
      return length == -1
          ? null
          : codecs
              .get(columnIndex)
              .parseBinary(Arrays.copyOfRange(input.array(), start, start + length));
    } catch (SqlException exception) {
      throw addColumnContext(exception, columnIndex);
    }
  }

  @Override
  public Line getLine() {
    return new Line(lineNumber, 0, 0);
  }

  @Override
  public SqlException addColumnContext(SqlException exception, int columnIndex) {
    return addContext(exception, lineNumber + ", column " + columns.get(columnIndex).name());
  }

  @Override
  public SqlException addLineContext(SqlException exception, Line line) {
    return addContext(exception, Long.toString(line.number()));
  }

  private boolean readHeader() {
    byte[] signature = BinaryCopyEncoder.createSignature();
    int start = input.position();
    int extensionOffset = signature.length + 2 * Integer.BYTES;
    if (input.remaining() < extensionOffset) {
      return false;
    }
    if (!Arrays.equals(
        input.array(), start, start + signature.length, signature, 0, signature.length)) {
      throw createFormatError("COPY file signature not recognized");
    }
    int extensionLength = input.getInt(start + extensionOffset - Integer.BYTES);
    if ((input.getInt(start + signature.length) & CRITICAL_FLAGS) != 0 || extensionLength < 0) {
      throw createFormatError("invalid COPY file header");
    }
    return skipBytes((long) extensionOffset + extensionLength);
  }

  /** Consumes a row only if it is complete. */
  private boolean readFields() {
    if (input.remaining() < Short.BYTES) {
      return false;
    }
    int fieldCount = input.getShort(input.position());
    if (fieldCount == -1) {
      trailerRead = skipBytes(Short.BYTES);
      return false;
    }
    if (fieldCount != columns.size()) {
      throw createFormatError(
          "row field count is %d, expected %d".formatted(fieldCount, columns.size()));
    }
    long rowBytes = Short.BYTES;
    for (int index = 0; index < fieldCount; index++) {
      if (!hasBytes(rowBytes + Integer.BYTES)) {
        return false;
      }
      fieldOffsets[index] = input.position() + (int) rowBytes;
      int length = input.getInt(fieldOffsets[index]);
      if (length < -1) {
        throw createFormatError("invalid field size");
      }
      rowBytes += Integer.BYTES + (long) Math.max(0, length);
    }
    return skipBytes(rowBytes);
  }

  private boolean skipBytes(long byteCount) {
    boolean available = hasBytes(byteCount);
    if (available) {
      input.position(input.position() + (int) byteCount);
    }
    return available;
  }

  private boolean hasBytes(long byteCount) {
    if (byteCount > MAX_ROW_BYTES) {
      throw addContext(
          new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a row of COPY data exceeds " + MAX_ROW_BYTES + " bytes"),
          Long.toString(lineNumber + 1));
    }
    return byteCount <= input.remaining();
  }

  private SqlException createFormatError(String message) {
    return addContext(LineScanner.createFormatError(message), Long.toString(lineNumber + 1));
  }

  private SqlException addContext(SqlException exception, String position) {
    return exception.withField(
        SqlException.Field.CONTEXT, "COPY " + tableName + ", line " + position);
  }
}
