package io.kindb.sql.copy;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.text.ClientEncoding;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Collects the options of a COPY statement and validates them as PostgreSQL does. */
public final class CopyFormatBuilder {
  private static final String RESERVED_TEXT_DELIMITERS = "\\.abcdefghijklmnopqrstuvwxyz0123456789";

  private final boolean input;
  private final List<String> columnNames;
  private final Map<String, List<String>> options = new LinkedHashMap<>();

  /** Starts the format of a COPY FROM if {@code input} is true, and otherwise of a COPY TO. */
  public CopyFormatBuilder(boolean input, List<String> columnNames) {
    this.input = input;
    this.columnNames = columnNames;
  }

  /** Adds an option with no argument, one argument, or a list of column names or "*". */
  public CopyFormatBuilder addOption(String name, List<String> arguments) {
    if (options.putIfAbsent(name, arguments) != null) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
    }
    return this;
  }

  public CopyFormat build() {
    boolean csv = isCsv();
    options.keySet().forEach(name -> checkOptionApplies(name, csv));
    String encoding = getText("encoding", "");
    boolean binary = getText("format", "text").equals("binary");
    if (binary && (options.containsKey("delimiter") || options.containsKey("null"))) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "cannot specify DELIMITER or NULL in BINARY mode");
    }
    if (binary && getHeader() != CopyFormat.Header.ABSENT) {
      throw createNotAllowed("cannot specify HEADER in BINARY mode");
    }
    byte quote = getCharacter("quote", '"');
    var format =
        new CopyFormat(
            encoding.isEmpty() ? null : ClientEncoding.resolveName(encoding),
            binary,
            csv,
            getCharacter("delimiter", csv ? ',' : '\t'),
            getText("null", csv ? "" : "\\N"),
            getHeader(),
            quote,
            getCharacter("escape", (char) quote),
            getColumns("force_quote"),
            getColumns("force_not_null"),
            getColumns("force_null"));
    checkDelimiter(format);
    checkNullText(format);
    return format;
  }

  private boolean isCsv() {
    String name = getText("format", "text");
    return switch (name) {
      case "text", "binary" -> false;
      case "csv" -> true;

      default -> throw createInvalid("COPY format \"" + name + "\" not recognized");
    };
  }

  private void checkOptionApplies(String name, boolean csv) {
    switch (name) {
      case "format", "delimiter", "null", "header", "encoding", "freeze" -> {}
      case "quote", "escape" -> checkAvailable(csv, name, "in CSV mode");
      case "force_quote" -> checkAvailable(csv && !input, name, "in CSV mode using COPY TO");
      case "force_not_null", "force_null" ->
          checkAvailable(csv && input, name, "in CSV mode using COPY FROM");
      default ->
          throw new SqlException(SqlState.SYNTAX_ERROR, "option \"" + name + "\" not recognized");
    }
  }

  private static void checkAvailable(boolean available, String name, String condition) {
    if (!available) {
      throw createNotAllowed("COPY " + name.replace('_', ' ') + " available only " + condition);
    }
  }

  private CopyFormat.Header getHeader() {
    List<String> arguments = options.getOrDefault("header", List.of("false"));
    return switch (arguments.isEmpty() ? "true" : arguments.getFirst().toLowerCase(Locale.ROOT)) {
      case "true", "on", "1" -> CopyFormat.Header.PRESENT;
      case "false", "off", "0" -> CopyFormat.Header.ABSENT;
      case "match" -> {
        if (!input) {
          throw createNotAllowed("cannot use \"match\" with HEADER in COPY TO");
        }
        yield CopyFormat.Header.MATCH;
      }
      default ->
          throw new SqlException(
              SqlState.SYNTAX_ERROR, "header requires a Boolean value or \"match\"");
    };
  }

  private String getText(String name, String defaultText) {
    List<String> arguments = options.getOrDefault(name, List.of(defaultText));
    if (arguments.size() != 1) {
      throw new SqlException(SqlState.SYNTAX_ERROR, name + " requires a parameter");
    }
    return arguments.getFirst();
  }

  private byte getCharacter(String name, char defaultCharacter) {
    String text = getText(name, String.valueOf(defaultCharacter));
    if (text.length() != 1 || text.charAt(0) > Byte.MAX_VALUE) {
      throw createNotAllowed("COPY " + name + " must be a single one-byte character");
    }
    return (byte) text.charAt(0);
  }

  private BitSet getColumns(String optionName) {
    var columns = new BitSet();
    for (String columnName : options.getOrDefault(optionName, List.of())) {
      if (columnName.equals("*")) {
        columns.set(0, columnNames.size());
      } else if (columnNames.contains(columnName)) {
        columns.set(columnNames.indexOf(columnName));
      } else {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "%s column \"%s\" not referenced by COPY"
                .formatted(optionName.toUpperCase(Locale.ROOT), columnName));
      }
    }
    return columns;
  }

  private static void checkDelimiter(CopyFormat format) {
    char delimiter = (char) format.delimiter();
    if (delimiter == '\r' || delimiter == '\n') {
      throw createInvalid("COPY delimiter cannot be newline or carriage return");
    }
    if (!format.csv() && RESERVED_TEXT_DELIMITERS.indexOf(delimiter) >= 0) {
      throw createInvalid("COPY delimiter cannot be \"" + delimiter + "\"");
    }
    if (format.csv() && delimiter == format.quote()) {
      throw createInvalid("COPY delimiter and quote must be different");
    }
  }

  private static void checkNullText(CopyFormat format) {
    String nullText = format.nullText();
    if (nullText.contains("\r") || nullText.contains("\n")) {
      throw createInvalid("COPY null representation cannot use newline or carriage return");
    }
    if (nullText.indexOf(format.delimiter()) >= 0) {
      throw createNotAllowed("COPY delimiter must not appear in the NULL specification");
    }
    if (format.csv() && nullText.indexOf(format.quote()) >= 0) {
      throw createNotAllowed("CSV quote character must not appear in the NULL specification");
    }
  }

  private static SqlException createInvalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }

  private static SqlException createNotAllowed(String message) {
    return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, message);
  }
}
