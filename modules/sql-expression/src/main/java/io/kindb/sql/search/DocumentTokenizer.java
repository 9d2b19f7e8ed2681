package io.kindb.sql.search;

import static io.kindb.sql.search.Characters.isAnyOf;
import static io.kindb.sql.search.Characters.isDigit;

import io.kindb.sql.search.AddressScanner.PathState;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Splits a document into the tokens that PostgreSQL's default parser indexes. A hyphenated word and
 * a URL are each followed by their parts.
 */
final class DocumentTokenizer {
  /** Receives the tokens in order. */
  interface Listener {
    /**
     * {@code isWord} is true if the token has only letters and hyphens, so that a language's rules
     * apply.
     */
    void acceptToken(int start, int end, boolean isWord);
  }

  private final TextCursor text;
  private final AddressScanner addresses;
  private final MarkupScanner markup;
  private final Listener listener;

  private DocumentTokenizer(TextCursor text, Listener listener) {
    this.text = text;
    this.listener = listener;
    addresses = new AddressScanner(text);
    markup = new MarkupScanner(text);
  }

  static void splitText(String document, LongConsumer stepCounter, Listener listener) {
    var tokenizer = new DocumentTokenizer(new TextCursor(document, stepCounter), listener);
    for (int offset = 0; offset < document.length(); ) {
      offset = tokenizer.readToken(offset);
    }
  }

  /** Like the other methods that read, returns the offset after what it has read. */
  private int readToken(int start) {
    int first = text.getCharacter(start);
    int end = first == '<' ? markup.findTagEnd(start) : -1;
    if (end < 0 && !markup.isInScript()) {
      end =
          Characters.isAlphanumeric(first)
              ? readAlphanumeric(start, first)
              : switch (first) {
                case '-', '+' ->
                    isDigit(text.getCharacter(start + 1)) ? readNumber(start, start + 1) : -1;
                case '&' -> markup.findEntityEnd(start);
                case '~' ->
                    emitToken(start, addresses.findPathEnd(start + 1, PathState.AFTER_TILDE));
                case '/' ->
                    emitToken(start, addresses.findPathEnd(start + 1, PathState.AFTER_SLASH));
                case '.' ->
                    emitToken(start, addresses.findPathEnd(start + 1, PathState.AFTER_LEADING_DOT));
                default -> -1;
              };
    }
    return end >= 0
        ? end
        : text.skipWhile(
            start + Character.charCount(first),
            character ->
                character != '<'
                    && (markup.isInScript()
                        || !(Characters.isAlphanumeric(character) || isAnyOf(character, "-+&/"))));
  }

  private int readAlphanumeric(int start, int first) {
    int end = skipWord(start);
    int next = text.getCharacter(end);
    if (!isDigit(first)
        && !isAnyOf(next, ".-_@:/")
        && text.skipWhile(start, Characters::isAsciiLetter) == end) {
      return emitToken(start, end, true);
    }
    if (addresses.findScientificEnd(start) >= 0) {
      return readNumber(start, start);
    }
    AddressScanner.Address address = first < 0x80 ? addresses.findHostOrEmail(start) : null;
    if (address != null) {
      return emitAddress(start, address);
    }
    if (text.skipWhile(start, Characters::isDigit) == end) {
      int pathEnd = next == '/' ? addresses.findPathEnd(end, PathState.IN_NAME) : end;
      return pathEnd > end ? emitToken(start, pathEnd) : readNumber(start, start);
    }
    boolean isAsciiWord = text.skipWhile(start, Characters::isAsciiLetter) == end;
    if (isAsciiWord && text.hasText(end, "://")) {
      return end + "://".length();
    }
    if (isAsciiWord || hasDigit(start, end)) {
      int longerEnd =
          isAnyOf(next, "./")
              ? addresses.findPathEnd(end, PathState.IN_NAME)
              : addresses.findEmailEnd(end);
      if (longerEnd > end) {
        return emitToken(start, longerEnd);
      }
    }
    return readHyphenated(start, end);
  }

  private int emitAddress(int start, AddressScanner.Address address) {
    int urlEnd = address.isEmail() ? -1 : addresses.findUrlPathEnd(address.end());
    emitToken(start, urlEnd);
    emitToken(start, address.end());
    return Math.max(address.end(), emitToken(address.end(), urlEnd));
  }

  /** Reads an integer, a decimal or a version. The sign before a version is no part of it. */
  private int readNumber(int start, int digitsStart) {
    int end = text.skipWhile(digitsStart, Characters::isDigit);
    int fractionCount = 0;
    for (; text.getCharacter(end) == '.' && isDigit(text.getCharacter(end + 1)); fractionCount++) {
      end = text.skipWhile(end + 1, Characters::isDigit);
    }
    if (fractionCount > 1) {
      return start < digitsStart ? digitsStart : emitToken(start, end);
    }
    return emitToken(start, Math.max(end, addresses.findExponentEnd(end)));
  }

  /** Reads the word that ends at {@code firstEnd}, with the further parts that have a letter. */
  private int readHyphenated(int start, int firstEnd) {
    int end = firstEnd;
    while (text.getCharacter(end) == '-'
        && Characters.isAlphanumeric(text.getCharacter(end + 1))
        && skipWord(end + 1) > text.skipWhile(end + 1, Characters::isDigit)) {
      end = skipWord(end + 1);
    }
    emitToken(start, end, !hasDigit(start, end));
    if (end == firstEnd) {
      return end;
    }
    for (int partStart = start; partStart < end; ) {
      int partEnd = skipWord(partStart);
      partStart = emitToken(partStart, partEnd, !hasDigit(partStart, partEnd)) + 1;
    }
    // A hyphen after the parts is no sign.
    return text.getCharacter(end) == '-' && skipWord(end + 1) > end + 1 ? end + 1 : end;
  }

  private int skipWord(int start) {
    return text.skipWhile(
        start, character -> Characters.isAlphanumeric(character) || Characters.isMark(character));
  }

  private boolean hasDigit(int start, int end) {
    return IntStream.range(start, end).map(text::getCharacter).anyMatch(Characters::isDigit);
  }

  private int emitToken(int start, int end) {
    return end < 0 ? end : emitToken(start, end, false);
  }

  private int emitToken(int start, int end, boolean isWord) {
    listener.acceptToken(start, end, isWord);
    return end;
  }
}
