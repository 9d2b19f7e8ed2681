package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.text.Utf8;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL's rules for the case, length and quoting of identifiers. */
public final class Identifiers {
  /** The longest identifier in UTF-8 bytes. Longer ones are truncated. */
  public static final int MAX_LENGTH_BYTES = 63;

  private static final String NAME_PART = "\\s*+((?:\"[^\"]*+\")++|[^\\s.\"]++)\\s*+";
  private static final Pattern QUALIFIED_NAME =
      Pattern.compile("(?:(?:" + NAME_PART + "\\.)?" + NAME_PART + "\\.)?" + NAME_PART);

  private Identifiers() {}

  /** Returns {@code name} as SQL text, quoted only if it would otherwise be read differently. */
  public static String quoteIdentifier(String name) {
    boolean plain =
        !name.isEmpty()
            && !isDigit(name.charAt(0))
            && !Keywords.isRestricted(name)
            && name.chars()
                .allMatch(
                    character ->
                        (character >= 'a' && character <= 'z')
                            || character == '_'
                            || isDigit(character));
    return plain ? name : '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Parses {@code [schema.]name}, as in the text of a {@code regclass}, or throws 42602. */
  public static QualifiedName parseQualifiedName(String text) {
    return parseQualifiedName(text, "");
  }

  /** Also accepts {@code databaseName} before the schema. Another database gives 0A000. */
  public static QualifiedName parseQualifiedName(String text, String databaseName) {
    Matcher matcher = QUALIFIED_NAME.matcher(text);
    if (!matcher.matches()) {
      throw new SqlException(SqlState.INVALID_NAME, "invalid name syntax");
    }
    if (matcher.group(1) != null && !unquoteIdentifier(matcher.group(1)).equals(databaseName)) {
      throw SqlException.createUnsupported("the database in the name " + text);
    }
    String schema = matcher.group(2);
    return new QualifiedName(
        schema == null ? null : unquoteIdentifier(schema), unquoteIdentifier(matcher.group(3)));
  }

  /** Converts ASCII letters to lower case and leaves all other characters unchanged. */
  static String foldCase(String word) {
    char[] characters = word.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] >= 'A' && characters[index] <= 'Z') {
        characters[index] = Character.toLowerCase(characters[index]);
      }
    }
    return new String(characters);
  }

  /** Returns the name that the quoted or unquoted identifier {@code text} stands for. */
  public static String unquoteIdentifier(String text) {
    String name =
        text.startsWith("\"")
            ? text.substring(1, text.length() - 1).replace("\"\"", "\"")
            : foldCase(text);
    return Utf8.truncateText(name, MAX_LENGTH_BYTES);
  }

  static boolean isWordStart(int character) {
    return (character >= 'a' && character <= 'z')
        || (character >= 'A' && character <= 'Z')
        || character == '_'
        || character >= 0x80;
  }

  static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }
}
