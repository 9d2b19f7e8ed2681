package io.kindb.sql.copy;

import java.util.function.IntPredicate;

/**
 * Finds where the beginning of a line in the text format can be separated from its rest: at a
 * delimiter, or at a comma between two elements of an array.
 */
final class CutFinder {
  static final int NO_CUT = -1;

  private CutFinder() {}

  /**
   * Returns the index of the last such byte in {@code [start, end - 1)}, or {@link #NO_CUT}. {@code
   * isArray} takes the index of a field, counted from {@code start}.
   */
  static int findLastCut(byte[] line, int start, int end, byte delimiter, IntPredicate isArray) {
    int cut = NO_CUT;
    int fieldIndex = 0;
    for (int index = start; index < end - 1; index += line[index] == '\\' ? 2 : 1) {
      if (line[index] == delimiter) {
        cut = index;
        fieldIndex++;
      }
    }
    return isArray.test(fieldIndex)
        ? Math.max(cut, findLastComma(line, Math.max(start, cut + 1), end))
        : cut;
  }

  /** Stops at the first byte that COPY TO would not have written. */
  private static int findLastComma(byte[] line, int start, int end) {
    int cut = NO_CUT;
    boolean quoted = false;
    boolean escaped = false;
    for (int index = start + 1; index < end - 1; index++) {
      byte current = line[index];
      if (current == '\\') {
        current = line[++index];
        if ("\\bfnrtv".indexOf(current) < 0) {
          break;
        }
      }
      if (escaped || current == '\\') {
        escaped = !escaped;
      } else if (current == '"') {
        quoted = !quoted;
      } else if (current == ','
          && !quoted
          && isElementByte(line, index - 1)
          && isElementByte(line, index + 1)) {
        cut = index;
      }
    }
    return cut;
  }

  /** A cut beside a missing element would turn a malformed array into two valid ones. */
  private static boolean isElementByte(byte[] line, int index) {
    int current = Byte.toUnsignedInt(line[index]);
    return current == '"'
        || (current > ' '
            && "{}\\".indexOf(current) < 0
            && (index == 0 || line[index - 1] != '\\'));
  }
}
