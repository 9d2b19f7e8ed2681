package io.kindb.integrity.constraint;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.integrity.buffer.RowDelta;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.Parallel;
import io.kindb.txn.RetryException;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks at commit that each UNIQUE key was unique after every statement of a block. The net effect
 * hides two races with another transaction that took a key after the block did: the block may have
 * released the key again, or removed the other holder. A primary key has the condition on its row
 * instead.
 */
final class TransientKeyCheck {
  /** A key that one statement took and a later one released. */
  private record TransientKey(TableSchema table, IndexSchema index, byte[] prefix) {}

  private final WriteScope scope;
  private final CommitPlan plan;
  private final List<TransientKey> transientKeys = new ArrayList<>(0);

  TransientKeyCheck(WriteScope scope, CommitPlan plan) {
    this.scope = scope;
    this.plan = plan;
  }

  Promise<Unit> checkHistory(BlockHistory history) {
    for (List<RowDelta> deltas : history.listDeltasByTable()) {
      for (IndexSchema index : deltas.getFirst().table().getIndexes()) {
        if (index.isUnique()
            && !deltas.getFirst().table().checksNetEffect()
            && index.getIndex().state().isWritable()
            && deltas.stream().anyMatch(delta -> KeySpan.mayRelease(delta.change()))) {
          checkOwnHolders(deltas, index);
        }
      }
    }
    return Parallel.forEach(transientKeys, this::checkStoredHolders);
  }

  private void checkOwnHolders(List<RowDelta> deltas, IndexSchema index) {
    KeySpan.KeyFunction function = row -> Edges.computeUniqueKey(index.getKeyCodec(), row.values());
    KeySpan.groupSpans(deltas, change -> KeySpan.listSpans(change, function))
        .forEach(
            (prefix, spans) -> {
              int end = findEndOfDisjointSpans(spans);
              if (spans.getFirst().start() != KeySpan.STORED && end != KeySpan.UNRELEASED) {
                transientKeys.add(new TransientKey(deltas.getFirst().table(), index, prefix));
              }
            });
  }

  /** Throws if two spans overlap. Stored rows may share a key until its index is validated. */
  private static int findEndOfDisjointSpans(List<KeySpan> spans) {
    int end = KeySpan.STORED;
    for (KeySpan span : spans) {
      if (span.start() != KeySpan.STORED && span.start() < end) {
        throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
      }
      end = Math.max(end, span.getEnd());
    }
    return end;
  }

  private Promise<Unit> checkStoredHolders(TransientKey key) {
    return scope
        .createRowReader()
        .matchPrefix(key.table, key.index, key.prefix)
        .map(
            matches -> {
              for (Row holder : matches.getRows()) {
                if (scope.buffer().findChange(holder.key()) == null) {
                  throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
                }
              }
              plan.requireNoOtherEntries(key.prefix, matches);
              return Unit.VALUE;
            });
  }
}
