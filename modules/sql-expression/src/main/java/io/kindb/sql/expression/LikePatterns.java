package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.BOOLEAN;
import static io.kindb.sql.type.SqlType.CHAR;
import static io.kindb.sql.type.SqlType.TEXT;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * LIKE and ILIKE. A match is linear unless {@code _} or an escape follows a {@code %}. Then it
 * takes at most the product of the two lengths in steps.
 */
final class LikePatterns {
  private LikePatterns() {}

  static void register(FunctionRegistry registry) {
    for (SqlType type : List.of(TEXT, CHAR)) {
      for (String operator : List.of("~~", "!~~", "~~*", "!~~*")) {
        boolean isNegated = operator.startsWith("!");
        UnaryOperator<String> foldCase =
            operator.endsWith("*")
                ? text -> Strings.mapCharacters(text, Character::toLowerCase)
                : text -> text;
        registry.addImmutable(
            Signature.of(operator, BOOLEAN, type, TEXT),
            LongCall.limitSteps(
                (arguments, steps) ->
                    matchesPattern(
                            foldCase.apply(arguments.getText(0)),
                            foldCase.apply(arguments.getText(1)),
                            steps)
                        != isNegated));
      }
    }
    registry.addImmutable(
        Signature.of("like_escape", TEXT, TEXT, TEXT),
        arguments -> convertEscapes(arguments.getText(0), arguments.getText(1)));
  }

  /** On a mismatch, only the last {@code %} is extended, because it subsumes the earlier ones. */
  private static boolean matchesPattern(String text, String pattern, StepCounter steps) {
    int textIndex = 0;
    int patternIndex = 0;
    int retryTextIndex = 0;
    int retryPatternIndex = -1;
    while (textIndex < text.length()) {
      int character = text.codePointAt(textIndex);
      int matchedLength = matchElement(pattern, patternIndex, character);
      if (pattern.startsWith("%", patternIndex)) {
        retryPatternIndex = ++patternIndex;
        String literal = findLiteralSegment(pattern, patternIndex);
        if (literal != null) {
          if (patternIndex + literal.length() == pattern.length()) {
            return text.length() - textIndex >= literal.length() && text.endsWith(literal);
          }
          textIndex = new SubstringFinder(literal).findIndex(text, textIndex);
          if (textIndex < 0) {
            return false;
          }
        }
        retryTextIndex = textIndex;
      } else if (matchedLength > 0) {
        patternIndex += matchedLength;
        textIndex += Character.charCount(character);
      } else if (retryPatternIndex >= 0) {
        steps.addSteps(patternIndex - retryPatternIndex + 1L);
        retryTextIndex = text.offsetByCodePoints(retryTextIndex, 1);
        textIndex = retryTextIndex;
        patternIndex = retryPatternIndex;
      } else {
        return false;
      }
    }
    while (pattern.startsWith("%", patternIndex)) {
      patternIndex++;
    }
    return patternIndex == pattern.length();
  }

  /**
   * Returns the pattern from {@code start} to the next {@code %}, unless it has a {@code _} or an
   * escape.
   */
  private static @Nullable String findLiteralSegment(String pattern, int start) {
    int end = start;
    while (end < pattern.length() && "%_\\".indexOf(pattern.charAt(end)) < 0) {
      end++;
    }
    return end == pattern.length() || pattern.charAt(end) == '%'
        ? pattern.substring(start, end)
        : null;
  }

  /** Returns the length of the pattern element at {@code index} if it matches, and otherwise 0. */
  private static int matchElement(String pattern, int index, int character) {
    if (pattern.startsWith("_", index)) {
      return 1;
    }
    int escapeLength = pattern.startsWith("\\", index) ? 1 : 0;
    if (index + escapeLength < pattern.length()) {
      return pattern.codePointAt(index + escapeLength) == character
          ? escapeLength + Character.charCount(character)
          : 0;
    }
    if (escapeLength > 0) {
      throw new SqlException(
          SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
    }
    return 0;
  }

  /** Rewrites {@code pattern} so that its escape character is the backslash. */
  private static String convertEscapes(String pattern, String escape) {
    if (Strings.countCharacters(escape) > 1) {
      throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string");
    }
    var output = new StringBuilder();
    boolean isEscaped = false;
    for (int character : pattern.codePoints().toArray()) {
      boolean startsEscape = !isEscaped && escape.indexOf(character) >= 0;
      if (startsEscape || (character == '\\' && !isEscaped)) {
        output.append('\\');
      }
      if (!startsEscape) {
        output.appendCodePoint(character);
      }
      isEscaped = startsEscape;
    }
    return output.toString();
  }
}
