package io.kindb.sql.search;

import java.util.function.Function;

/**
 * Parses the input of {@code websearch_to_tsquery}: words, quoted phrases, {@code or} and {@code
 * -}. No input is an error.
 */
final class WebQueryParser {
  /** These are ignored. */
  private static final String OPERATOR_CHARACTERS = "!&|()<";

  private final String text;
  private final Function<String, TsQuery> normalizer;
  private int offset;

  private WebQueryParser(String text, Function<String, TsQuery> normalizer) {
    this.text = text;
    this.normalizer = normalizer;
  }

  static TsQuery parseText(String text, Function<String, TsQuery> normalizer) {
    var parser = new WebQueryParser(text, normalizer);
    TsQuery alternatives = TsQuery.Empty.INSTANCE;
    TsQuery conjunction = TsQuery.Empty.INSTANCE;
    do {
      conjunction = TsQuery.combine(TsQuery.Operator.AND, 0, conjunction, parser.readTerm());
      if (!parser.skipIgnored() || parser.acceptOr()) {
        alternatives = TsQuery.combine(TsQuery.Operator.OR, 0, alternatives, conjunction);
        conjunction = TsQuery.Empty.INSTANCE;
      }
    } while (parser.offset < text.length());
    return alternatives;
  }

  private TsQuery readTerm() {
    int negationCount = 0;
    for (; skipIgnored() && text.charAt(offset) == '-'; offset++) {
      negationCount++;
    }
    TsQuery term =
        offset < text.length()
            ? normalizer.apply(text.charAt(offset) == '"' ? readQuoted() : readWord())
            : TsQuery.Empty.INSTANCE;
    for (; negationCount > 0; negationCount--) {
      term = TsQuery.negate(term);
    }
    return term;
  }

  private String readQuoted() {
    int closingOffset = text.indexOf('"', offset + 1);
    String phrase = text.substring(offset + 1, closingOffset < 0 ? text.length() : closingOffset);
    offset = closingOffset < 0 ? text.length() : closingOffset + 1;
    return phrase;
  }

  private String readWord() {
    int start = offset++;
    while (offset < text.length()
        && !isIgnored(text.charAt(offset))
        && !Characters.isAnyOf(text.charAt(offset), "\":")) {
      offset++;
    }
    return text.substring(start, offset);
  }

  /** The keyword must be a whole word, and more than one character and spaces must follow it. */
  private boolean acceptOr() {
    int end = offset + 2;
    if (!text.regionMatches(true, offset, "or", 0, 2)
        || end == text.length()
        || Characters.isAlphanumeric(text.codePointAt(end))
        || Characters.isAnyOf(text.charAt(end), "-_")) {
      return false;
    }
    for (int next = text.offsetByCodePoints(end, 1); next < text.length(); next++) {
      if (!Characters.isSpace(text.charAt(next))) {
        offset = end;
        return true;
      }
    }
    return false;
  }

  private boolean skipIgnored() {
    while (offset < text.length() && isIgnored(text.charAt(offset))) {
      offset++;
    }
    return offset < text.length();
  }

  private static boolean isIgnored(char character) {
    return Characters.isSpace(character) || Characters.isAnyOf(character, OPERATOR_CHARACTERS);
  }
}
