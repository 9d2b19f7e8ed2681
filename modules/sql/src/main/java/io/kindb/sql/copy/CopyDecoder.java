package io.kindb.sql.copy;

import io.kindb.catalog.SqlException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes the text and CSV formats of COPY FROM. */
public final class CopyDecoder implements RowDecoder {
  private static final int MAX_QUOTED_LENGTH = 100;

  private final CopyFormat format;
  private final String tableName;
  private final List<String> columnNames;
  private final LineScanner scanner;

  private final List<@Nullable String> fields = new ArrayList<>();
  private FieldSplitter splitter;
  private boolean headerPending;

  public CopyDecoder(CopyFormat format, String tableName, List<String> columnNames) {
    this.format = format;
    this.tableName = tableName;
    this.columnNames = columnNames;
    scanner = new LineScanner(format);
    splitter = new FieldSplitter(format);
    headerPending = format.header() != CopyFormat.Header.ABSENT;
  }

  @Override
  public void append(byte[] chunk) {
    scanner.append(chunk);
  }

  @Override
  public int trimBuffer() {
    if (scanner.trimBuffer()) {
      fields.clear();
      splitter = new FieldSplitter(format);
    }
    return scanner.getBuffer().length;
  }

  @Override
  public boolean readRow() {
    while (findNextLine()) {
      try {
        if (!headerPending) {
          checkNoExtraField(splitLine());
          return true;
        }
        readHeader();
      } catch (SqlException exception) {
        throw addLineContext(exception, getLine());
      }
    }
    return false;
  }

  @Override
  public @Nullable String getField(int columnIndex) {
    if (columnIndex >= fields.size()) {
      throw addLineContext(
          LineScanner.createFormatError(
              "missing data for column \"" + columnNames.get(columnIndex) + "\""),
          getLine());
    }
    String text = fields.get(columnIndex);
    if (text == null) {
      return format.forceNotNull().get(columnIndex) ? format.nullText() : null;
    }
    return format.forceNull().get(columnIndex) && text.equals(format.nullText()) ? null : text;
  }

  @Override
  public SqlException addColumnContext(SqlException exception, int columnIndex) {
    String text = getField(columnIndex);
    String quoted = text == null ? "null input" : quoteText(text);
    return addContext(
        exception,
        scanner.getLineNumber(),
        ", column " + columnNames.get(columnIndex) + ": " + quoted);
  }

  @Override
  public Line getLine() {
    return new Line(scanner.getLineNumber(), scanner.getLineStart(), scanner.getLineEnd());
  }

  @Override
  public boolean isInputEnded() {
    return scanner.isInputEnded();
  }

  @Override
  public SqlException addLineContext(SqlException exception, Line line) {
    int length = Math.min(line.end() - line.start(), 4 * MAX_QUOTED_LENGTH + 1);
    String text = new String(scanner.getBuffer(), line.start(), length, StandardCharsets.UTF_8);
    return addContext(exception, line.number(), ": " + quoteText(text.replace('\0', '?')));
  }

  private SqlException addContext(SqlException exception, long lineNumber, String suffix) {
    String context = "COPY " + tableName + ", line " + lineNumber + suffix;
    return exception.withField(SqlException.Field.CONTEXT, context);
  }

  private static String quoteText(String text) {
    boolean truncated = text.length() > MAX_QUOTED_LENGTH;
    return '"' + (truncated ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text) + '"';
  }

  private boolean findNextLine() {
    try {
      return scanner.findNextLine();
    } catch (SqlException exception) {
      throw addContext(exception, scanner.getLineNumber(), "");
    }
  }

  /**
   * Returns the number of fields. An empty line is one empty field, except in a table without
   * columns.
   */
  private int splitLine() {
    if (columnNames.isEmpty() && scanner.getLineStart() == scanner.getLineEnd()) {
      fields.clear();
      return 0;
    }
    return splitter.splitLine(
        scanner.getBuffer(),
        scanner.getLineStart(),
        scanner.getLineEnd(),
        columnNames.size(),
        fields);
  }

  private void checkNoExtraField(int fieldCount) {
    if (fieldCount > columnNames.size()) {
      throw LineScanner.createFormatError("extra data after last expected column");
    }
  }

  private void readHeader() {
    headerPending = false;
    if (format.header() != CopyFormat.Header.MATCH) {
      return;
    }
    int fieldCount = splitLine();
    if (fieldCount != columnNames.size()) {
      throw LineScanner.createFormatError(
          "wrong number of fields in header line: got %d, expected %d"
              .formatted(fieldCount, columnNames.size()));
    }
    for (int index = 0; index < fields.size(); index++) {
      String name = fields.get(index);
      if (!columnNames.get(index).equals(name)) {
        String actual =
            name == null ? "null value (\"" + format.nullText() + "\")" : quoteText(name);
        throw LineScanner.createFormatError(
            "column name mismatch in header line field %d: got %s, expected \"%s\""
                .formatted(index + 1, actual, columnNames.get(index)));
      }
    }
  }
}
