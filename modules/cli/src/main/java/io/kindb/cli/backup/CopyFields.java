package io.kindb.cli.backup;

import io.kindb.sql.parser.SqlFormatter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fields in the text format of COPY. */
final class CopyFields {
  static final String NULL = "\\N";

  private static final String ESCAPE_LETTERS = "bfnrtv";
  private static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\u000B";

  private CopyFields() {}

  static String[] splitLine(String line) {
    return line.split("\t", -1);
  }

  /** Returns the line that holds only the given fields, or null if one of them is NULL. */
  static @Nullable String extractKey(String[] fields, List<Integer> fieldIndexes) {
    List<String> values = fieldIndexes.stream().map(index -> fields[index]).toList();
    return values.contains(NULL) ? null : String.join("\t", values);
  }

  /** Returns the SQL literal of a field that COPY TO has written, and that is not NULL. */
  static String formatLiteral(String field) {
    var value = new StringBuilder();
    for (int index = 0; index < field.length(); index++) {
      char character = field.charAt(index);
      if (character == '\\') {
        character = field.charAt(++index);
        int escapeIndex = ESCAPE_LETTERS.indexOf(character);
        character = escapeIndex < 0 ? character : ESCAPED_CHARACTERS.charAt(escapeIndex);
      }
      value.append(character);
    }
    return SqlFormatter.quoteString(value.toString());
  }
}
