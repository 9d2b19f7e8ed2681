package io.kindb.sql.search;

/** The character classes of text search, as in a UTF-8 locale. Each test is false for -1. */
final class Characters {
  private Characters() {}

  static boolean isAsciiLetter(int character) {
    return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z');
  }

  static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  static boolean isAsciiAlphanumeric(int character) {
    return isAsciiLetter(character) || isDigit(character);
  }

  /** The digits of other scripts count as letters. */
  static boolean isLetter(int character) {
    return character < 0x80
        ? isAsciiLetter(character)
        : Character.isAlphabetic(character) || Character.isDigit(character);
  }

  static boolean isAlphanumeric(int character) {
    return isLetter(character) || isDigit(character);
  }

  /** A combining mark continues a word, but starts none. */
  static boolean isMark(int character) {
    int type = character < 0x80 ? Character.UNASSIGNED : Character.getType(character);
    return type == Character.NON_SPACING_MARK
        || type == Character.ENCLOSING_MARK
        || type == Character.COMBINING_SPACING_MARK;
  }

  static boolean isSpace(int character) {
    return character < 0x80
        ? character == ' ' || (character >= '\t' && character <= '\r')
        : Character.isWhitespace(character);
  }

  static boolean isAnyOf(int character, String characters) {
    return character >= 0 && characters.indexOf(character) >= 0;
  }

  /** Maps each code point by itself. */
  static String convertToLowerCase(String text) {
    var result = new StringBuilder(text.length());
    for (int offset = 0; offset < text.length(); ) {
      int character = text.codePointAt(offset);
      result.appendCodePoint(Character.toLowerCase(character));
      offset += Character.charCount(character);
    }
    return result.toString();
  }
}
