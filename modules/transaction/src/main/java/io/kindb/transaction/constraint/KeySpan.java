package io.kindb.transaction.constraint;

import io.kindb.catalog.Row;
import io.kindb.runtime.Bytes;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowDelta;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A range of statements at whose ends one written row had, or referenced, {@code key}.
 *
 * @param start the first such statement, or {@link #STORED}
 * @param release the change that ended the range, or null if the final row is in it
 */
record KeySpan(byte[] key, int start, @Nullable RowChange release) {
  /** The start of a span that the committed row is in. Statements are numbered from 1. */
  static final int STORED = 0;

  /** The end of a span that the final row is in. */
  static final int UNRELEASED = Integer.MAX_VALUE;

  interface KeyFunction {
    byte @Nullable [] computeKey(Row row);
  }

  /** Returns the spans of the row key whose last change is {@code lastChange}, in order. */
  static List<KeySpan> listSpans(RowChange lastChange, KeyFunction function) {
    return listSpans(lastChange, function, _ -> false);
  }

  /** A span that begins with a change that {@code keepsStoredKey} starts at {@link #STORED}. */
  static List<KeySpan> listSpans(
      RowChange lastChange, KeyFunction function, Predicate<RowChange> keepsStoredKey) {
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
        if (key != null && start < change.statementNumber()) {
          spans.add(new KeySpan(key, start, change));
        }
        key = newKey;
        start = keepsStoredKey.test(change) ? STORED : change.statementNumber();
      }
    }
    if (key != null) {
      spans.add(new KeySpan(key, start, null));
    }
    return spans;
  }

  /** Returns the spans of {@code deltas} by key, each list in the order of their starts. */
  static Map<byte[], List<KeySpan>> groupSpans(
      List<RowDelta> deltas, Function<RowChange, List<KeySpan>> lister) {
    var spansByKey = new TreeMap<byte[], List<KeySpan>>(Bytes.ORDER);
    for (RowDelta delta : deltas) {
      for (KeySpan span : lister.apply(delta.change())) {
        spansByKey.computeIfAbsent(span.key(), _ -> new ArrayList<>(1)).add(span);
      }
    }
    spansByKey.values().forEach(spans -> spans.sort(Comparator.comparingInt(KeySpan::start)));
    return spansByKey;
  }

  /** Returns false for a row that was only inserted, whose spans are all unreleased. */
  static boolean mayRelease(RowChange lastChange) {
    return lastChange.base() != null || lastChange.previous() != null;
  }

  /** Returns the first statement after the span. */
  int getEnd() {
    return release == null ? UNRELEASED : release.statementNumber();
  }

  boolean contains(int statementNumber) {
    return start <= statementNumber && statementNumber < getEnd();
  }

  private static byte @Nullable [] computeKey(KeyFunction function, @Nullable Row row) {
    return row == null ? null : function.computeKey(row);
  }
}
