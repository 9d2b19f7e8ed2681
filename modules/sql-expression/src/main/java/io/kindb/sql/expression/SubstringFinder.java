package io.kindb.sql.expression;

/**
 * Finds a substring in linear time. The JDK's search takes the product of both lengths at worst, so
 * a long substring uses the Knuth-Morris-Pratt algorithm.
 */
final class SubstringFinder {
  private static final int MAX_DIRECT_LENGTH = 16;

  private final String substring;

  /** For each prefix of a long substring, the length of its longest proper prefix and suffix. */
  private final int[] borderLengths;

  SubstringFinder(String substring) {
    this.substring = substring;
    borderLengths = new int[substring.length() > MAX_DIRECT_LENGTH ? substring.length() : 0];
    for (int index = 1; index < borderLengths.length; index++) {
      borderLengths[index] = extendMatch(borderLengths[index - 1], substring.charAt(index));
    }
  }

  /** Returns the index of the first occurrence at or after {@code startIndex}, or -1. */
  int findIndex(String text, int startIndex) {
    if (borderLengths.length == 0) {
      return text.indexOf(substring, startIndex);
    }
    int matchedLength = 0;
    for (int index = startIndex; index < text.length(); index++) {
      matchedLength = extendMatch(matchedLength, text.charAt(index));
      if (matchedLength == substring.length()) {
        return index + 1 - matchedLength;
      }
    }
    return -1;
  }

  private int extendMatch(int matchedLength, char character) {
    int length = matchedLength;
    while (length > 0 && substring.charAt(length) != character) {
      length = borderLengths[length - 1];
    }
    return substring.charAt(length) == character ? length + 1 : 0;
  }
}
