package io.kindb.sql.copy;

import io.kindb.catalog.SqlException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Decodes the text and CSV formats of COPY FROM. */
public final class CopyDecoder implements RowDecoder {
  private static final int MAX_QUOTED_LENGTH = 100;
  private static final int PART_BYTES = 4 << 20;

  private final CopyFormat format;
  private final String tableName;
  private final List<String> columnNames;
  private final IntPredicate isArrayColumn;
  private final LineScanner scanner;

  private final List<@Nullable String> fields = new ArrayList<>();
  private FieldSplitter splitter;
  private boolean headerPending;
  private int firstColumnIndex;

  /** The column at which the unread input starts. */
  private int nextColumnIndex;

  /** The length of the incomplete line at which a cut is searched. */
  private int cutSearchBytes = PART_BYTES;

  public CopyDecoder(
      CopyFormat format, String tableName, List<String> columnNames, IntPredicate isArrayColumn) {
    this.isArrayColumn = isArrayColumn;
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
          firstColumnIndex = nextColumnIndex;
          nextColumnIndex = 0;
          cutSearchBytes = PART_BYTES;
          checkNoExtraField(splitLine());
          return true;
        }
        readHeader();
      } catch (SqlException exception) {
        throw addLineContext(exception, getLine());
      }
    }
    if (headerPending && scanner.isInputEnded() && format.header() == CopyFormat.Header.MATCH) {
      throw addContext(LineScanner.createFormatError("the header line is missing"), 1, "");
    }
    return false;
  }

  @Override
  public int readRowPart() {
    int start = scanner.getLineStart();
    int end = scanner.getScannedEnd();
    if (end - start < cutSearchBytes || headerPending || !isDefaultTextFormat()) {
      return 0;
    }
    firstColumnIndex = nextColumnIndex;
    byte[] buffer = scanner.getBuffer();
    int cut =
        CutFinder.findLastCut(
            buffer,
            start,
            end,
            format.delimiter(),
            index ->
                firstColumnIndex + index < columnNames.size()
                    && isArrayColumn.test(firstColumnIndex + index));
    cutSearchBytes = end - Math.max(start, cut) + PART_BYTES;
    if (cut == CutFinder.NO_CUT) {
      return 0;
    }
    scanner.discardLinePrefix(cut + 1);
    // The comma ends the array of this part, and then starts that of the next.
    boolean cutsArray = buffer[cut] == ',';
    buffer[cut] = '}';
    try {
      checkNoExtraField(
          splitter.splitLine(buffer, start, cutsArray ? cut + 1 : cut, columnNames.size(), fields));
    } catch (SqlException exception) {
      throw addLineContext(exception, getLine());
    }
    nextColumnIndex += fields.size();
    if (cutsArray) {
      buffer[cut] = '{';
      scanner.discardLinePrefix(cut);
      nextColumnIndex--;
    }
    return firstColumnIndex + fields.size();
  }

  private boolean isDefaultTextFormat() {
    return !format.csv() && format.delimiter() == '\t' && format.nullText().equals("\\N");
  }

  @Override
  public int getFirstColumnIndex() {
    return firstColumnIndex;
  }

  @Override
  public @Nullable String getField(int columnIndex) {
    if (columnIndex - firstColumnIndex >= fields.size()) {
      throw addLineContext(
          LineScanner.createFormatError(
              "missing data for column \"" + columnNames.get(columnIndex) + "\""),
          getLine());
    }
    String text = fields.get(columnIndex - firstColumnIndex);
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
    if (firstColumnIndex + fieldCount > columnNames.size()) {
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
