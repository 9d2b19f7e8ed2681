package io.kindb.transaction.constraint;

import io.kindb.catalog.Row;
import io.kindb.transaction.buffer.RowChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A range of statements at whose ends one written row had, or referenced, {@code key}. Until the
 * foreign keys of {@link EarlyWrites} have acted, their rows count as having both their old and
 * their new keys, and as referencing neither parent.
 *
 * @param start the first such statement, or {@link #STORED}
 * @param end the first statement after the range, or {@link #UNRELEASED}
 * @param release the change that ended the range, or null if the final row is in it
 */
record KeySpan(byte[] key, int start, int end, @Nullable RowChange release) {
  /** The start of a span that the committed row is in. Statements are numbered from 1. */
  static final int STORED = 0;

  /** The end of a span that the final row is in. */
  static final int UNRELEASED = Integer.MAX_VALUE;

  interface KeyFunction {
    byte @Nullable [] computeKey(Row row);
  }

  /**
   * Returns the spans of the row key whose last change is {@code lastChange}, in order.
   *
   * @param startFunction gives the start of the span that a change begins
   * @param endFunction gives the end of the span that a change ends
   */
  static List<KeySpan> listSpans(
      RowChange lastChange,
      KeyFunction function,
      ToIntFunction<RowChange> startFunction,
      ToIntFunction<RowChange> endFunction) {
    var changes = new ArrayDeque<RowChange>(2);
    for (RowChange change = lastChange; change != null; change = change.previous()) {
      changes.push(change);
    }
    var spans = new ArrayList<KeySpan>(1);
    byte[] key = computeKey(function, lastChange.base());
    int start = STORED;
    for (RowChange change : changes) {
      byte[] newKey = computeKey(function, change.row());
      if (!Arrays.equals(key, newKey)) {
        int end = endFunction.applyAsInt(change);
        if (key != null && start < end) {
          spans.add(new KeySpan(key, start, end, change));
        }
        key = newKey;
        start = startFunction.applyAsInt(change);
      }
    }
    if (key != null) {
      spans.add(new KeySpan(key, start, UNRELEASED, null));
    }
    return spans;
  }

  /** Returns false for a row that was only inserted, whose spans are all unreleased. */
  static boolean mayRelease(RowChange lastChange) {
    return lastChange.base() != null || lastChange.previous() != null;
  }

  boolean contains(int statementNumber) {
    return start <= statementNumber && statementNumber < end;
  }

  private static byte @Nullable [] computeKey(KeyFunction function, @Nullable Row row) {
    return row == null ? null : function.computeKey(row);
  }
}
