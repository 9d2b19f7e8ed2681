package io.kindb.sql.parser;

/** PostgreSQL's rules for the case, length and quoting of identifiers. */
public final class Identifiers {
  /** The longest identifier in UTF-8 bytes. Longer ones are truncated. */
  public static final int MAX_LENGTH_BYTES = 63;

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

  /** Returns the longest prefix of {@code name} that has at most {@code maxBytes} in UTF-8. */
  public static String truncateName(String name, int maxBytes) {
    int byteCount = 0;
    int offset = 0;
    while (offset < name.length()) {
      int codePoint = name.codePointAt(offset);
      byteCount += codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
      if (byteCount > maxBytes) {
        break;
      }
      offset += Character.charCount(codePoint);
    }
    return name.substring(0, offset);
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
