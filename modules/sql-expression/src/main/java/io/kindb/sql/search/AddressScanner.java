package io.kindb.sql.search;

import static io.kindb.sql.search.Characters.isAnyOf;
import static io.kindb.sql.search.Characters.isAsciiAlphanumeric;
import static io.kindb.sql.search.Characters.isDigit;

import org.jspecify.annotations.Nullable;

/**
 * Finds the ends of host names, e-mail addresses, URL paths and file paths. Each method returns -1
 * if there is none.
 */
record AddressScanner(TextCursor text) {
  /** Where a file path is. */
  enum PathState {
    AFTER_SLASH,
    AFTER_TILDE,
    AFTER_LEADING_DOT,
    AFTER_DOT,
    AFTER_TWO_DOTS,
    IN_NAME,
    AFTER_NAME_AND_DOT
  }

  record Address(int end, boolean isEmail) {}

  /** {@code hostEnd} is the end of the longest host among them, with its port, or -1. */
  private record Labels(int end, int hostEnd) {}

  /**
   * A host is labels between dots, hyphens and underscores, of which the last follows a dot and has
   * two or more letters, and then a port. An address is any such labels, an at sign and a host.
   */
  @Nullable Address findHostOrEmail(int start) {
    Labels labels = scanLabels(start);
    int emailEnd = findEmailEnd(labels.end);
    if (emailEnd >= 0) {
      return new Address(emailEnd, true);
    }
    return labels.hostEnd < 0 ? null : new Address(labels.hostEnd, false);
  }

  /** {@code offset} is the end of the address's local part. Its host never starts another one. */
  int findEmailEnd(int offset) {
    return text.getCharacter(offset) == '@'
            && isAsciiAlphanumeric(text.getCharacter(offset + 1))
            && findScientificEnd(offset + 1) < 0
        ? scanLabels(offset + 1).hostEnd
        : -1;
  }

  private Labels scanLabels(int start) {
    int hostEnd = -1;
    int offset = start - 1;
    do {
      boolean followsDot = offset >= start && text.getCharacter(offset) == '.';
      int lettersEnd = text.skipWhile(offset + 1, Characters::isAsciiLetter);
      boolean isTopLevel = followsDot && lettersEnd > offset + 2;
      offset = text.skipWhile(lettersEnd, Characters::isAsciiAlphanumeric);
      hostEnd = isTopLevel && offset == lettersEnd ? offset : hostEnd;
    } while (isAnyOf(text.getCharacter(offset), ".-_")
        && isAsciiAlphanumeric(text.getCharacter(offset + 1)));
    boolean hasPort =
        hostEnd >= 0
            && text.getCharacter(hostEnd) == ':'
            && isDigit(text.getCharacter(hostEnd + 1));
    return new Labels(offset, hasPort ? text.skipWhile(hostEnd + 1, Characters::isDigit) : hostEnd);
  }

  /** Digits with an exponent are a number, whatever follows them. */
  int findScientificEnd(int start) {
    int digitsEnd = text.skipWhile(start, Characters::isDigit);
    return digitsEnd == start ? -1 : findExponentEnd(digitsEnd);
  }

  int findExponentEnd(int start) {
    if (!isAnyOf(text.getCharacter(start), "eE")) {
      return -1;
    }
    int digitsStart = start + (isAnyOf(text.getCharacter(start + 1), "+-") ? 2 : 1);
    int end = text.skipWhile(digitsStart, Characters::isDigit);
    return end > digitsStart ? end : -1;
  }

  int findUrlPathEnd(int start) {
    int end =
        text.getCharacter(start) != '/'
            ? start
            : text.skipWhile(
                start,
                character ->
                    character > ' ' && character < 0x7F && !isAnyOf(character, "\"<>\\^`{|}"));
    return end > start + 1 ? end : -1;
  }

  /** Returns the end of the longest file path that continues at {@code start}. */
  int findPathEnd(int start, PathState initialState) {
    int end = -1;
    PathState state = initialState;
    for (int offset = start; state != null; offset++) {
      int character = text.getCharacter(offset);
      if (state == PathState.IN_NAME
          || (state == PathState.AFTER_TWO_DOTS
              && (character < 0 || character == '/' || Characters.isSpace(character)))) {
        end = offset;
      }
      state = advancePath(state, character);
    }
    return end;
  }

  private static @Nullable PathState advancePath(PathState state, int character) {
    if (isAsciiAlphanumeric(character) || character == '_') {
      return state == PathState.AFTER_LEADING_DOT || state == PathState.AFTER_TWO_DOTS
          ? null
          : PathState.IN_NAME;
    }
    return switch (character) {
      case '-' -> state == PathState.IN_NAME ? state : null;
      case '~' -> state == PathState.AFTER_SLASH ? PathState.AFTER_TILDE : null;
      case '/' ->
          state == PathState.AFTER_SLASH || state == PathState.AFTER_NAME_AND_DOT
              ? null
              : PathState.AFTER_SLASH;
      case '.' ->
          switch (state) {
            case AFTER_SLASH -> PathState.AFTER_DOT;
            case AFTER_LEADING_DOT, AFTER_DOT -> PathState.AFTER_TWO_DOTS;
            case IN_NAME -> PathState.AFTER_NAME_AND_DOT;
            default -> null;
          };
      default -> null;
    };
  }
}
