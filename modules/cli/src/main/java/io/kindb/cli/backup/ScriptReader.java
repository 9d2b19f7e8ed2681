package io.kindb.cli.backup;

import io.kindb.cli.client.CommandException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Splits a script of {@code kindb dump} or pg_dump into statements and COPY rows. Strings must be
 * standard-conforming. A byte order mark is skipped, and a script in which every line ends with
 * CRLF is read as if with LF. Any other keeps each CR, as in psql.
 */
final class ScriptReader implements Closeable {
  /** Opens the script at its start. */
  interface Source {
    InputStream openStream() throws IOException;
  }

  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final String POSTGRES_HEADER = "-- PostgreSQL database dump";
  private static final String POSTGRES_FOOTER = POSTGRES_HEADER + " complete";
  private static final Pattern ENCODING_STATEMENT =
      Pattern.compile(
          "(?i)SET\\s+(?:SESSION\\s+|LOCAL\\s+)?(?:client_encoding\\s*(?:=|TO)|NAMES)\\s*['\"]?([\\w-]+)['\"]?");

  private final LineReader lines;
  private final boolean hasCrlfTerminators;
  private final StatementSplitter splitter = new StatementSplitter();
  private boolean footerExpected;
  private boolean hasStatement;
  private boolean isKindbDump;
  private boolean hasTestedChecks;

  ScriptReader(Source source) throws IOException {
    try (var probe = new LineReader(source.openStream())) {
      hasCrlfTerminators = !probe.findBareLineFeed();
    }
    lines = new LineReader(source.openStream());
  }

  @Override
  public void close() throws IOException {
    lines.close();
  }

  long getLineNumber() {
    return lines.getLineNumber();
  }

  /** Returns whether the lines read so far have {@link DumpFormat#HEADER}. */
  boolean isKindbDump() {
    return isKindbDump;
  }

  /** Returns whether the lines read so far have {@link DumpFormat#TESTED_CHECKS}. */
  boolean hasTestedChecks() {
    return hasTestedChecks;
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
    return convertEncodingStatement(sql);
  }

  /** The driver accepts only UTF8. SQL_ASCII declares no encoding, and each line is valid UTF-8. */
  private String convertEncodingStatement(String sql) {
    Matcher statement = ENCODING_STATEMENT.matcher(sql);
    if (!statement.matches()) {
      return sql;
    }
    if (!statement.group(1).matches("(?i)utf-?8|unicode|sql_ascii|default")) {
      throw new CommandException(
          "nothing was restored, because line %d declares the encoding %s. Use pg_dump --encoding UTF8, or convert the file with iconv -t UTF-8 and remove that line",
          lines.getLineNumber(), statement.group(1));
    }
    return "SET client_encoding = 'UTF8'";
  }

  private void checkEndOfScript() {
    if (splitter.hasUnfinishedText()) {
      throw new CommandException(
          "the script is truncated after line %d, or its last statement has no semicolon",
          lines.getLineNumber());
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
      isKindbDump = true;
    } else if (line.equals(DumpFormat.TESTED_CHECKS)) {
      hasTestedChecks = true;
    } else if (line.equals(POSTGRES_HEADER)) {
      footerExpected = true;
    } else if (line.equals(DumpFormat.FOOTER) || line.equals(POSTGRES_FOOTER)) {
      footerExpected = false;
    }
    return line.isEmpty() || line.startsWith("--") || line.matches("\\\\(un)?restrict \\w+");
  }

  private @Nullable String readLine() throws IOException {
    boolean isFirstLine = lines.getLineNumber() == 0;
    String line = lines.readLine();
    if (line == null) {
      return null;
    }
    if (isFirstLine) {
      if (line.stripTrailing().contains("\r")) {
        throw new CommandException("the script's lines end with CR; convert them to LF or CRLF");
      }
      line = line.startsWith(BYTE_ORDER_MARK) ? line.substring(1) : line;
    }
    return hasCrlfTerminators && line.endsWith("\r") ? line.substring(0, line.length() - 1) : line;
  }

  private CommandException createTruncationError() {
    return new CommandException("the script is truncated after line %d", lines.getLineNumber());
  }
}
