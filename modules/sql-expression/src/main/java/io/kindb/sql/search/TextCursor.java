package io.kindb.sql.search;

import java.util.function.IntPredicate;
import java.util.function.LongConsumer;

/**
 * Random access to the code points of a document. It counts the reads, since tokens are found by
 * backtracking.
 */
final class TextCursor {
  private static final int READS_PER_STEP = 4;
  private static final int STEPS_PER_REPORT = 256;

  private final String text;
  private final LongConsumer stepCounter;
  private int unreportedReadCount;

  TextCursor(String text, LongConsumer stepCounter) {
    this.text = text;
    this.stepCounter = stepCounter;
  }

  /** Returns -1 at the end. */
  int getCharacter(int offset) {
    if (++unreportedReadCount == READS_PER_STEP * STEPS_PER_REPORT) {
      unreportedReadCount = 0;
      stepCounter.accept(STEPS_PER_REPORT);
    }
    return offset < text.length() ? text.codePointAt(offset) : -1;
  }

  /** Returns the end of the characters from {@code start} that satisfy {@code predicate}. */
  int skipWhile(int start, IntPredicate predicate) {
    int offset = start;
    for (int character = getCharacter(offset);
        character >= 0 && predicate.test(character);
        character = getCharacter(offset)) {
      offset += Character.charCount(character);
    }
    return offset;
  }

  /** Returns the end of the first {@code terminator} from {@code start}, or -1. */
  int skipPast(int start, String terminator) {
    for (int offset = start; getCharacter(offset) >= 0; offset++) {
      if (text.startsWith(terminator, offset)) {
        return offset + terminator.length();
      }
    }
    return -1;
  }

  boolean hasText(int offset, String expected) {
    return text.regionMatches(true, offset, expected, 0, expected.length());
  }
}
