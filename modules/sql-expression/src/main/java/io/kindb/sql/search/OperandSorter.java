package io.kindb.sql.search;

import io.kindb.runtime.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Selects one operand of a query for each lexeme. Operands with one lexeme can differ in their
 * prefix flags, and PostgreSQL ranks by the one that its unstable sort puts first. So this is the
 * same algorithm: the quicksort of Bentley and McIlroy, which leaves a sorted range unchanged.
 */
final class OperandSorter {
  private static final int MIN_PARTITION_SIZE = 7;
  private static final int MAX_SIZE_FOR_THREE_SAMPLES = 40;

  private record Entry(byte[] lexeme, TsQuery.Operand operand) {}

  private record EqualRange(int start, int end) {}

  private final List<Entry> entries = new ArrayList<>();
  private final LongConsumer stepCounter;

  private OperandSorter(LongConsumer stepCounter) {
    this.stepCounter = stepCounter;
  }

  /** Returns them in the order of their lexemes. */
  static List<TsQuery.Operand> listDistinctOperands(TsQuery query, LongConsumer stepCounter) {
    var sorter = new OperandSorter(stepCounter);
    query
        .listOperands()
        .forEach(operand -> sorter.entries.add(new Entry(operand.encodeLexeme(), operand)));
    sorter.sortRange(0, sorter.entries.size());
    var operands = new ArrayList<TsQuery.Operand>();
    for (int index = 0; index < sorter.entries.size(); index++) {
      if (index == 0 || sorter.compareEntries(index - 1, index) != 0) {
        operands.add(sorter.entries.get(index).operand);
      }
    }
    return operands;
  }

  /** Recurses only into the smaller part, which bounds the stack. */
  private void sortRange(int rangeStart, int rangeEnd) {
    int start = rangeStart;
    int end = rangeEnd;
    while (end - start >= MIN_PARTITION_SIZE && !isSorted(start, end)) {
      stepCounter.accept(end - start);
      Collections.swap(entries, start, selectPivot(start, end));
      EqualRange equal = partitionRange(start, end);
      if (equal.start - start <= end - equal.end) {
        sortRange(start, equal.start);
        start = equal.end;
      } else {
        sortRange(equal.end, end);
        end = equal.start;
      }
    }
    entries
        .subList(start, end)
        .sort((left, right) -> Bytes.ORDER.compare(left.lexeme, right.lexeme));
  }

  /**
   * The pivot is at {@code start}. The entries that equal it gather at both ends, and then move to
   * the returned range.
   */
  private EqualRange partitionRange(int start, int end) {
    int lowEqualEnd = start + 1;
    int highEqualStart = end;
    int low = start + 1;
    int high = end - 1;
    while (low <= high) {
      int lowOrder = compareEntries(low, start);
      if (lowOrder == 0) {
        Collections.swap(entries, lowEqualEnd++, low++);
      } else if (lowOrder < 0) {
        low++;
      } else {
        int highOrder = compareEntries(high, start);
        if (highOrder == 0) {
          Collections.swap(entries, high, --highEqualStart);
        } else if (highOrder < 0) {
          Collections.swap(entries, low++, high);
        }
        high--;
      }
    }
    int smallerCount = low - lowEqualEnd;
    int largerCount = highEqualStart - low;
    swapEnds(start, low, Math.min(lowEqualEnd - start, smallerCount));
    swapEnds(low, end, Math.min(end - highEqualStart, largerCount));
    return new EqualRange(start + smallerCount, end - largerCount);
  }

  /** Exchanges the first {@code count} entries of a range with its last ones. */
  private void swapEnds(int start, int end, int count) {
    for (int offset = 0; offset < count; offset++) {
      Collections.swap(entries, start + offset, end - count + offset);
    }
  }

  private int selectPivot(int start, int end) {
    int size = end - start;
    int middle = start + size / 2;
    int last = end - 1;
    if (size == MIN_PARTITION_SIZE) {
      return middle;
    } else if (size <= MAX_SIZE_FOR_THREE_SAMPLES) {
      return selectMedian(start, middle, last);
    }
    int step = size / 8;
    return selectMedian(
        selectMedian(start, start + step, start + 2 * step),
        selectMedian(middle - step, middle, middle + step),
        selectMedian(last - 2 * step, last - step, last));
  }

  private int selectMedian(int first, int second, int third) {
    boolean isFirstBelowThird = compareEntries(first, third) < 0;
    if (compareEntries(first, second) < 0) {
      return compareEntries(second, third) < 0 ? second : isFirstBelowThird ? third : first;
    }
    return compareEntries(second, third) > 0 ? second : isFirstBelowThird ? first : third;
  }

  private boolean isSorted(int start, int end) {
    for (int index = start + 1; index < end; index++) {
      if (compareEntries(index - 1, index) > 0) {
        return false;
      }
    }
    return true;
  }

  private int compareEntries(int leftIndex, int rightIndex) {
    return Bytes.ORDER.compare(entries.get(leftIndex).lexeme, entries.get(rightIndex).lexeme);
  }
}
