package io.kindb.sql.regex;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of code points. The named classes hold ASCII only, as in the C collation. */
final class CodePointSet implements RegexNode.Label {
  /** Collects ranges in any order. */
  static final class Builder {
    private record Range(int first, int last) {}

    private final List<Range> ranges = new ArrayList<>();

    Builder addRange(int first, int last, boolean ignoresCase) {
      ranges.add(new Range(first, last));
      if (ignoresCase) {
        for (int codePoint : CaseTable.CASED_CODE_POINTS) {
          if (codePoint >= first && codePoint <= last) {
            IntStream.of(Character.toLowerCase(codePoint), Character.toUpperCase(codePoint))
                .filter(variant -> variant < first || variant > last)
                .forEach(variant -> ranges.add(new Range(variant, variant)));
          }
        }
      }
      return this;
    }

    void addSet(CodePointSet set) {
      for (int index = 0; index < set.boundaries.length; index += 2) {
        ranges.add(new Range(set.boundaries[index], set.boundaries[index + 1] - 1));
      }
    }

    CodePointSet buildSet() {
      ranges.sort(Comparator.comparingInt(Range::first));
      var boundaries = new IntArrayList();
      for (Range range : ranges) {
        if (!boundaries.isEmpty() && range.first <= boundaries.topInt()) {
          boundaries.push(Math.max(boundaries.popInt(), range.last + 1));
        } else {
          boundaries.push(range.first);
          boundaries.push(range.last + 1);
        }
      }
      return new CodePointSet(boundaries.toIntArray());
    }
  }

  /** Loaded by the first pattern that ignores case. */
  private static final class CaseTable {
    static final int[] CASED_CODE_POINTS =
        IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
            .filter(
                codePoint -> Character.toLowerCase(codePoint) != Character.toUpperCase(codePoint))
            .toArray();
  }

  static final CodePointSet ALL = new CodePointSet(new int[] {0, Character.MAX_CODE_POINT + 1});
  static final CodePointSet DIGIT = createFromRanges("09");
  static final CodePointSet SPACE = createFromRanges("\t\r  ");
  static final CodePointSet WORD = createFromRanges("09AZ__az");

  /** The first code point of each range and the one after its last, in ascending order. */
  private final int[] boundaries;

  private CodePointSet(int[] boundaries) {
    this.boundaries = boundaries;
  }

  /** Returns the set of {@code [:name:]}, or null if there is no such class. */
  static @Nullable CodePointSet findClass(String name, boolean ignoresCase) {
    return switch (name) {
      case "alnum" -> createFromRanges("09AZaz");
      case "alpha" -> createFromRanges("AZaz");
      case "ascii" -> createFromRanges("\0\177");
      case "blank" -> createFromRanges("\t\t  ");
      case "cntrl" -> createFromRanges("\0\37\177\237");
      case "digit" -> DIGIT;
      case "graph" -> createFromRanges("!~");
      case "lower" -> createFromRanges(ignoresCase ? "AZaz" : "az");
      case "print" -> createFromRanges(" ~");
      case "punct" -> createFromRanges("!/:@[`{~");
      case "space" -> SPACE;
      case "upper" -> createFromRanges(ignoresCase ? "AZaz" : "AZ");
      case "word" -> WORD;
      case "xdigit" -> createFromRanges("09AFaf");
      default -> null;
    };
  }

  boolean containsCodePoint(int codePoint) {
    int index = Arrays.binarySearch(boundaries, codePoint);
    int passedCount = index >= 0 ? index + 1 : -index - 1;
    return passedCount % 2 == 1;
  }

  int getRangeCount() {
    return boundaries.length / 2;
  }

  CodePointSet createComplement() {
    var builder = new Builder();
    for (int index = 0; index <= boundaries.length; index += 2) {
      int first = index == 0 ? 0 : boundaries[index - 1];
      int last = index == boundaries.length ? Character.MAX_CODE_POINT : boundaries[index] - 1;
      if (first <= last) {
        builder.addRange(first, last, false);
      }
    }
    return builder.buildSet();
  }

  /** {@code bounds} holds the first and the last character of each range. */
  private static CodePointSet createFromRanges(String bounds) {
    var builder = new Builder();
    for (int index = 0; index < bounds.length(); index += 2) {
      builder.addRange(bounds.charAt(index), bounds.charAt(index + 1), false);
    }
    return builder.buildSet();
  }
}
