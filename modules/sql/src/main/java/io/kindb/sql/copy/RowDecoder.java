package io.kindb.sql.copy;

import io.kindb.catalog.Column;
import io.kindb.catalog.SqlException;
import io.kindb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes COPY FROM data into rows. Its errors name the line, as PostgreSQL's do. */
public interface RowDecoder {
  /** How many bytes a trimmed buffer may have beyond twice its unread input. */
  int MAX_SPARE_BYTES = 96 << 10;

  /** The position of a row in the input. */
  record Line(long number, int start, int end) {}

  static RowDecoder create(CopyFormat format, String tableName, List<Column> columns) {
    return format.binary()
        ? new BinaryCopyDecoder(tableName, columns)
        : new CopyDecoder(
            format,
            tableName,
            columns.stream().map(Column::name).toList(),
            index -> SqlType.of(columns.get(index).type()).isArray());
  }

  /** Appends {@code chunk} to the input. An empty chunk ends the input. */
  void append(byte[] chunk);

  /** Advances to the next row, or returns false if the input so far holds no complete row. */
  boolean readRow();

  /**
   * After {@link #readRow} has returned false, makes the beginning of a long row current, and
   * returns the index after its last column, or 0 if there is none. The text of a row can be many
   * times its stored size.
   */
  default int readRowPart() {
    return 0;
  }

  /**
   * Returns the first column of the current row or part. If the previous part ended with that
   * column, the field holds the following elements of the same array.
   */
  default int getFirstColumnIndex() {
    return 0;
  }

  boolean isInputEnded();

  /**
   * Frees the memory of large rows that have been read. Returns the remaining buffer's size in
   * bytes.
   */
  int trimBuffer();

  /**
   * Returns a field of the current row: its text, its value in the binary format, or null for SQL
   * NULL.
   */
  @Nullable Object getField(int columnIndex);

  /**
   * Returns the position of the current row. It is valid until the next {@link #append} or {@link
   * #trimBuffer}.
   */
  Line getLine();

  /** Adds the current line and one of its fields to {@code exception}. */
  SqlException addColumnContext(SqlException exception, int columnIndex);

  SqlException addLineContext(SqlException exception, Line line);
}
