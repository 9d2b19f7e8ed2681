package io.kindb.sql.search;

import static io.kindb.sql.search.Characters.isAnyOf;
import static io.kindb.sql.search.Characters.isAsciiLetter;

import java.util.List;

/**
 * Finds the ends of XML tags and entities, which yield no lexeme. Each method returns -1 if there
 * is none.
 */
final class MarkupScanner {
  private final TextCursor text;
  private boolean isInScript;

  MarkupScanner(TextCursor text) {
    this.text = text;
  }

  /**
   * Returns whether the last tag that decides it has opened a script or a style, whose content is
   * no text.
   */
  boolean isInScript() {
    return isInScript;
  }

  /** {@code start} is that of an ampersand. */
  int findEntityEnd(int start) {
    int contentStart = start + (text.hasText(start, "&#x") ? 3 : text.hasText(start, "&#") ? 2 : 1);
    int end =
        switch (contentStart - start) {
          case 3 ->
              text.skipWhile(
                  contentStart,
                  character -> character < 0x80 && Character.digit(character, 16) >= 0);
          case 2 -> text.skipWhile(contentStart, Characters::isDigit);
          default ->
              isNameStart(text.getCharacter(contentStart)) ? skipName(contentStart) : contentStart;
        };
    return end > contentStart && text.getCharacter(end) == ';' ? end + 1 : -1;
  }

  /** {@code start} is that of a less-than sign. */
  int findTagEnd(int start) {
    if (text.hasText(start, "<!--")) {
      return text.skipPast(start + "<!--".length(), "-->");
    }
    if (text.hasText(start, "<!d")
        || (text.hasText(start, "<?") && text.getCharacter(start + 2) == 'x')) {
      return findAttributesEnd(start + 3);
    }
    boolean isClosing = text.getCharacter(start + 1) == '/';
    int nameStart = start + (isClosing ? 2 : 1);
    if (!(isClosing
        ? isAsciiLetter(text.getCharacter(nameStart))
        : isNameStart(text.getCharacter(nameStart)))) {
      return -1;
    }
    int nameEnd = skipName(nameStart);
    int next = text.getCharacter(nameEnd);
    if (next != '>' && !Characters.isSpace(next)) {
      return text.hasText(nameEnd, "/>") ? nameEnd + 2 : -1;
    }
    for (String name : List.of("script", "style")) {
      if (nameEnd - nameStart == name.length() && text.hasText(nameStart, name)) {
        isInScript = !isClosing;
      }
    }
    return findAttributesEnd(nameEnd);
  }

  private int findAttributesEnd(int start) {
    for (int offset = start; offset >= 0; ) {
      offset =
          text.skipWhile(
              offset,
              character ->
                  Characters.isAsciiAlphanumeric(character)
                      || Characters.isSpace(character)
                      || isAnyOf(character, "=-_#/:.&?%~"));
      int next = text.getCharacter(offset);
      if (!isAnyOf(next, "'\"")) {
        return next == '>' ? offset + 1 : -1;
      }
      offset = findQuotedEnd(offset + 1, next);
    }
    return -1;
  }

  private int findQuotedEnd(int start, int quote) {
    int offset = start;
    for (int next = text.getCharacter(offset); next != quote; next = text.getCharacter(offset)) {
      if (next < 0) {
        return -1;
      }
      offset += next == '\\' ? 2 : 1;
    }
    return offset + 1;
  }

  private int skipName(int start) {
    return text.skipWhile(
        start, character -> Characters.isAlphanumeric(character) || isAnyOf(character, ":_.-"));
  }

  private static boolean isNameStart(int character) {
    return isAsciiLetter(character) || isAnyOf(character, ":_");
  }
}
