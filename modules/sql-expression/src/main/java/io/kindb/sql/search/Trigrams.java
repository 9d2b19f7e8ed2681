package io.kindb.sql.search;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * The trigrams of {@code pg_trgm}: each three consecutive characters of a lower-case word that has
 * two spaces before it and one after it. A trigram is a {@code long} with 21 bits for each
 * character.
 */
public final class Trigrams {
  private static final int CHARACTER_BITS = 21;
  private static final long TRIGRAM_MASK = Long.MAX_VALUE;

  /** Stands for {@code %} and {@code _} in a pattern. */
  private static final char WILDCARD = 0;

  private Trigrams() {}

  /** Returns the distinct trigrams in ascending order. */
  public static long[] collectTrigrams(String text) {
    var trigrams = new LongOpenHashSet();
    visitTrigrams(text, trigrams::add);
    long[] sorted = trigrams.toLongArray();
    Arrays.sort(sorted);
    return sorted;
  }

  /** Returns trigrams that every text has which matches the LIKE or ILIKE {@code pattern}. */
  public static long[] collectRequiredTrigrams(String pattern) {
    var text = new StringBuilder();
    for (int index = 0; index < pattern.length(); index++) {
      char character = pattern.charAt(index);
      boolean isEscape = character == '\\' && index + 1 < pattern.length();
      text.append(
          isEscape
              ? pattern.charAt(++index)
              : character == '%' || character == '_' ? WILDCARD : character);
    }
    return collectTrigrams(text.toString());
  }

  /** A word has no padding beside a wildcard. */
  static void visitTrigrams(String text, LongConsumer consumer) {
    long window = 0;
    int length = 0;
    int previous = ' ';
    for (int offset = 0; offset <= text.length(); ) {
      int character = offset < text.length() ? text.codePointAt(offset) : ' ';
      offset += Character.charCount(character);
      character = Character.toLowerCase(character);
      boolean isInWord = Characters.isAlphanumeric(character);
      if (isInWord && !Characters.isAlphanumeric(previous)) {
        window = (long) ' ' << CHARACTER_BITS | ' ';
        length = previous == WILDCARD ? 0 : 2;
      }
      if (isInWord || (character != WILDCARD && Characters.isAlphanumeric(previous))) {
        window = (window << CHARACTER_BITS | (isInWord ? character : ' ')) & TRIGRAM_MASK;
        if (++length >= 3) {
          consumer.accept(window);
        }
      }
      previous = character;
    }
  }

  public static String formatTrigram(long trigram) {
    int mask = (1 << CHARACTER_BITS) - 1;
    return new String(
        new int[] {
          (int) (trigram >> (2 * CHARACTER_BITS)),
          (int) (trigram >> CHARACTER_BITS) & mask,
          (int) trigram & mask
        },
        0,
        3);
  }

  static boolean isWordStart(long trigram) {
    return trigram >> CHARACTER_BITS == ((long) ' ' << CHARACTER_BITS | ' ');
  }

  static boolean isWordEnd(long trigram) {
    return (trigram & (1 << CHARACTER_BITS) - 1) == ' ';
  }

  /** Implements {@code similarity}. */
  public static float computeSimilarity(String left, String right) {
    long[] leftTrigrams = collectTrigrams(left);
    long[] rightTrigrams = collectTrigrams(right);
    int sharedCount = 0;
    for (long trigram : leftTrigrams) {
      sharedCount += Arrays.binarySearch(rightTrigrams, trigram) >= 0 ? 1 : 0;
    }
    return computeSimilarity(sharedCount, leftTrigrams.length, rightTrigrams.length);
  }

  static float computeSimilarity(int sharedCount, int leftCount, int rightCount) {
    return sharedCount == 0
        ? 0
        : (float) sharedCount / (float) (leftCount + rightCount - sharedCount);
  }
}
