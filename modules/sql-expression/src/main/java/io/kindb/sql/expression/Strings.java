package io.kindb.sql.expression;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** String operations whose positions and lengths count code points, from 1. */
final class Strings {
  private Strings() {}

  static long countCharacters(String text) {
    return text.codePointCount(0, text.length());
  }

  /** Returns the characters at the positions in [start, end) that exist. */
  static String extractRange(String text, long start, long end) {
    int length = (int) countCharacters(text);
    int firstIndex = Math.clamp(start - 1, 0, length);
    int endIndex = Math.clamp(end - 1, firstIndex, length);
    return text.substring(
        text.offsetByCodePoints(0, firstIndex), text.offsetByCodePoints(0, endIndex));
  }

  static String mapCharacters(String text, IntUnaryOperator mapping) {
    var output = new StringBuilder(text.length());
    text.codePoints().map(mapping).forEach(output::appendCodePoint);
    return output.toString();
  }

  /** Splits at each occurrence of {@code delimiter}. An empty delimiter splits nothing. */
  static List<String> split(String text, String delimiter, EvaluationContext context) {
    var parts = new ArrayList<String>();
    int start = 0;
    var finder = new SubstringFinder(delimiter);
    for (int end = finder.findIndex(text, 0);
        end >= 0 && !delimiter.isEmpty();
        end = finder.findIndex(text, start)) {
      ValueLimits.checkElementCount(parts.size());
      ValueLimits.reserveElements(parts.size(), context);
      parts.add(text.substring(start, end));
      start = end + delimiter.length();
    }
    parts.add(text.substring(start));
    return parts;
  }

  static String join(String delimiter, List<String> parts) {
    long length = 0;
    for (String part : parts) {
      length += (long) part.length() + delimiter.length();
    }
    ValueLimits.checkLength(length);
    return String.join(delimiter, parts);
  }

  static String trim(String text, String characters, boolean trimsStart, boolean trimsEnd) {
    IntPredicate isTrimmed = createMembershipTest(characters);
    int start = 0;
    int end = text.length();
    while (trimsStart && start < end && isTrimmed.test(text.codePointAt(start))) {
      start += Character.charCount(text.codePointAt(start));
    }
    while (trimsEnd && start < end && isTrimmed.test(text.codePointBefore(end))) {
      end -= Character.charCount(text.codePointBefore(end));
    }
    return text.substring(start, end);
  }

  private static IntPredicate createMembershipTest(String characters) {
    if (characters.length() == 1) {
      return character -> character == characters.charAt(0);
    }
    var members = new IntOpenHashSet();
    characters.codePoints().forEach(members::add);
    return members::contains;
  }

  static String repeat(String text, long count) {
    ValueLimits.checkLength(text.length() * count);
    return text.repeat((int) Math.max(count, 0));
  }

  /** Extends {@code text} with {@code fill}, or truncates it, to {@code length} characters. */
  static String pad(String text, long length, String fill, boolean padsStart) {
    long missingCount = length - countCharacters(text);
    if (missingCount <= 0 || fill.isEmpty()) {
      return extractRange(text, 1, length + 1);
    }
    String padding =
        extractRange(
            repeat(fill, Math.ceilDiv(missingCount, countCharacters(fill))), 1, missingCount + 1);
    return padsStart ? padding + text : text + padding;
  }
}
