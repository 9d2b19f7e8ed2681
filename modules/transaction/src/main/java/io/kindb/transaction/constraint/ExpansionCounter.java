package io.kindb.transaction.constraint;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.MemoryRefusals;
import io.kindb.kvclient.read.KeyCursor;
import io.kindb.kvclient.read.KeyRange;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.WriteBuffer;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows of a large expanded cascade ahead of its expansion, so that one which cannot fit
 * is refused early. It reads only entries, and takes no lock. It omits the children of UNIQUE keys
 * and counts a row once, so only stale entries can make it too high.
 */
final class ExpansionCounter {
  private record Range(Edge edge, KeyRange keys) {}

  /** Fewer rows are expanded in less time than a count could save. */
  static final int MIN_ROW_COUNT = 4_096;

  private static final int RANGES_PER_ROUND = 128;

  private final WriteScope scope;
  private final WriteBuffer buffer;
  private final int startSize;
  private final ArrayDeque<Range> ranges = new ArrayDeque<>();
  private final LongOpenHashSet rowKeyHashes = new LongOpenHashSet();
  private @Nullable RuntimeException refusal;
  private boolean isStopped;

  ExpansionCounter(WriteScope scope) {
    this.scope = scope;
    buffer = scope.buffer();
    startSize = buffer.getSize();
  }

  /** Adds the children of a deleted row. */
  void addPrefix(Edge edge, byte[] prefix) {
    ranges.push(new Range(edge, KeyRange.forPrefix(prefix, /* rowTableId= */ 0)));
  }

  /** Counts in the background. Any other failure than a refusal only ends the count. */
  void start() {
    Promise.repeatWhile(this::runRound)
        .reportDefect(buffer.getLoop(), "the count of an expanded cascade")
        .onComplete(
            (_, failure) -> {
              refusal = failure != null && MemoryRefusals.isRefusal(failure) ? failure : null;
              rowKeyHashes.clear();
              rowKeyHashes.trim();
            });
  }

  void stop() {
    isStopped = true;
  }

  /** Throws SQLSTATE 54000 if the rows so far exceed the limit of a transaction. */
  void throwIfRefused() {
    if (refusal != null) {
      throw refusal;
    }
  }

  private Promise<Boolean> runRound() {
    var batch = new ArrayList<Range>();
    while (!isStopped && batch.size() < RANGES_PER_ROUND && !ranges.isEmpty()) {
      batch.add(ranges.pop());
    }
    return Parallel.forEach(
            batch,
            range ->
                scope
                    .keys()
                    .readPage(range.keys, KeyCursor.MAX_PAGE_SIZE)
                    .map(page -> addPage(range, page)))
        .map(_ -> !batch.isEmpty());
  }

  private Unit addPage(Range range, PartitionResponse.Page page) {
    Edge edge = range.edge;
    KeyRange remainder = range.keys.getRemainder(page);
    if (remainder != null) {
      ranges.push(new Range(edge, remainder));
    }
    boolean deletesRows = scope.timing().getDeleteBehavior(edge) == DeleteBehavior.CASCADE;
    for (byte[] entryKey : page.keys()) {
      byte[] rowKey = Keys.getRowKey(entryKey, edge.getChild().getId());
      if (buffer.findChange(rowKey, startSize) == null
          && rowKeyHashes.add(Keys.computeHash(rowKey))
          && deletesRows) {
        addChildRanges(edge, rowKey);
      }
    }
    buffer.checkRowCount((long) startSize + rowKeyHashes.size());
    return Unit.VALUE;
  }

  private void addChildRanges(Edge parentEdge, byte[] rowKey) {
    for (Edge edge : parentEdge.getChild().getChildEdges()) {
      if (edge.getForeignKey().referencesPrimaryKey()
          && scope.timing().getDeleteBehavior(edge).changesChildren()) {
        addPrefix(edge, Keys.replaceRelation(rowKey, edge.getForeignKey().reverseIndexId()));
      }
    }
  }
}
