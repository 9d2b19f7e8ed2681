package io.kindb.cli.backup;

import io.kindb.cli.client.CommandException;
import java.io.IOException;
import java.io.Reader;
import org.jspecify.annotations.Nullable;

/**
 * Splits a script of {@code kindb dump} or pg_dump into statements and COPY rows. Strings must be
 * standard-conforming. A byte order mark is skipped, and if the first line ends with CRLF, so may
 * every other.
 */
final class ScriptReader {
  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final String POSTGRES_HEADER = "-- PostgreSQL database dump";
  private static final String POSTGRES_FOOTER = POSTGRES_HEADER + " complete";

  private final Reader input;
  private final StatementSplitter splitter = new StatementSplitter();
  private final char[] buffer = new char[1 << 16];
  private int bufferOffset;
  private int bufferLength;
  private long lineNumber;
  private boolean footerExpected;
  private boolean hasStatement;
  private boolean hasCrlfTerminators;

  ScriptReader(Reader input) {
    this.input = input;
  }

  long getLineNumber() {
    return lineNumber;
  }

  /** Returns the next statement without its semicolon, or null at the end of the script. */
  @Nullable String readStatement() throws IOException {
    String sql = splitter.findStatement();
    while (sql == null) {
      String line = readLine();
      if (line == null) {
        checkEndOfScript();
        return null;
      }
      if (splitter.hasUnfinishedText() || !skipAnnotation(line.strip())) {
        splitter.setLine(line);
        sql = splitter.findStatement();
      }
    }
    hasStatement = true;
    return sql;
  }

  private void checkEndOfScript() {
    if (splitter.hasUnfinishedText()) {
      throw new CommandException(
          "the script is truncated after line %d, or its last statement has no semicolon",
          lineNumber);
    }
    if (footerExpected) {
      throw createTruncationError();
    }
    if (!hasStatement) {
      throw new CommandException("the script has no statement: it is empty or truncated");
    }
  }

  /** Returns the next row of a COPY statement, or null after its last row. */
  @Nullable String readRow() throws IOException {
    String line = readLine();
    if (line == null) {
      throw createTruncationError();
    }
    return line.stripTrailing().equals(DumpFormat.END_OF_ROWS) ? null : line;
  }

  void skipRows() throws IOException {
    while (readRow() != null) {}
  }

  /** Returns whether {@code line} is empty, a comment, or pg_dump's guard for psql's commands. */
  private boolean skipAnnotation(String line) {
    if (line.startsWith(DumpFormat.HEADER_PREFIX)) {
      if (!line.equals(DumpFormat.HEADER)) {
        throw new CommandException(
            "this version cannot restore a file that starts with '%s'", line);
      }
      footerExpected = true;
    } else if (line.equals(POSTGRES_HEADER)) {
      footerExpected = true;
    } else if (line.equals(DumpFormat.FOOTER) || line.equals(POSTGRES_FOOTER)) {
      footerExpected = false;
    }
    return line.isEmpty() || line.startsWith("--") || line.matches("\\\\(un)?restrict \\w+");
  }

  private @Nullable String readLine() throws IOException {
    boolean isFirstLine = lineNumber == 0;
    String line = readRawLine();
    if (line == null) {
      return null;
    }
    if (isFirstLine) {
      if (line.stripTrailing().contains("\r")) {
        throw new CommandException("the script's lines end with CR; convert them to LF or CRLF");
      }
      hasCrlfTerminators = line.endsWith("\r");
      line = line.startsWith(BYTE_ORDER_MARK) ? line.substring(1) : line;
    }
    return hasCrlfTerminators && line.endsWith("\r") ? line.substring(0, line.length() - 1) : line;
  }

  /** Unlike {@code BufferedReader}, keeps carriage returns, which a quoted string may contain. */
  private @Nullable String readRawLine() throws IOException {
    var line = new StringBuilder();
    while (fillBuffer()) {
      char character = buffer[bufferOffset++];
      if (character == '\n') {
        lineNumber++;
        return line.toString();
      }
      line.append(character);
    }
    return line.isEmpty() ? null : line.toString();
  }

  private boolean fillBuffer() throws IOException {
    if (bufferOffset == bufferLength) {
      bufferOffset = 0;
      bufferLength = Math.max(0, input.read(buffer));
    }
    return bufferOffset < bufferLength;
  }

  private CommandException createTruncationError() {
    return new CommandException("the script is truncated after line %d", lineNumber);
  }
}
