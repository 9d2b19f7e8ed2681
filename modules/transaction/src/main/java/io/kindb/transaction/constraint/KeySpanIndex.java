package io.kindb.transaction.constraint;

import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.buffer.WriteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** The spans of some deltas by key, each list in the order of their starts. */
final class KeySpanIndex {
  private final WriteBuffer buffer;
  private final Function<RowChange, List<KeySpan>> lister;
  private final Map<byte[], List<KeySpan>> spansByKey = new TreeMap<>(Bytes.ORDER);
  private List<RowDelta> uncollectedDeltas;

  KeySpanIndex(
      WriteBuffer buffer, List<RowDelta> deltas, Function<RowChange, List<KeySpan>> lister) {
    this.buffer = buffer;
    this.lister = lister;
    uncollectedDeltas = deltas;
  }

  /** Does the work of the first {@link #getSpansByKey}, which must not be called meanwhile. */
  Promise<Unit> collectInSlices() {
    return buffer
        .runPass(takeDeltas(), this::addSpans)
        .then(_ -> buffer.runPass(spansByKey.values(), KeySpanIndex::sortSpans));
  }

  Map<byte[], List<KeySpan>> getSpansByKey() {
    if (!uncollectedDeltas.isEmpty()) {
      takeDeltas().forEach(this::addSpans);
      spansByKey.values().forEach(KeySpanIndex::sortSpans);
    }
    return spansByKey;
  }

  private List<RowDelta> takeDeltas() {
    List<RowDelta> deltas = uncollectedDeltas;
    uncollectedDeltas = List.of();
    return deltas;
  }

  private void addSpans(RowDelta delta) {
    for (KeySpan span : lister.apply(delta.change())) {
      spansByKey.computeIfAbsent(span.key(), _ -> new ArrayList<>(1)).add(span);
    }
  }

  private static void sortSpans(List<KeySpan> spans) {
    spans.sort(Comparator.comparingInt(KeySpan::start));
  }
}
