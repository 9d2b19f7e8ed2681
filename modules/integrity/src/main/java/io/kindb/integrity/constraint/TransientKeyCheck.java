package io.kindb.integrity.constraint;

import io.kindb.catalog.Index;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.integrity.buffer.RowChange;
import io.kindb.integrity.buffer.RowDelta;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.Parallel;
import io.kindb.txn.RetryException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks at commit the UNIQUE keys that one statement of a transaction took and a later one
 * released. They are in no written row, but the earlier statement relied on them being free, so no
 * other transaction may have taken them since. A primary key has the condition on its row instead.
 */
final class TransientKeyCheck {
  /** A key that the transaction held at the end of statement {@code statementNumber}. */
  private record TransientKey(
      TableSchema table, IndexSchema index, byte[] prefix, int statementNumber) {}

  private final WriteScope scope;
  private final CommitPlan plan;
  private final Map<byte[], TransientKey> keysByPrefix = new TreeMap<>(Bytes.ORDER);

  TransientKeyCheck(WriteScope scope, CommitPlan plan) {
    this.scope = scope;
    this.plan = plan;
  }

  Promise<Unit> checkDeltas(List<RowDelta> deltas) {
    for (RowDelta delta : deltas) {
      if (delta.change().previous() != null) {
        listUniqueIndexes(delta).forEach(index -> addTransientKeys(delta, index));
      }
    }
    if (keysByPrefix.isEmpty()) {
      return Promise.done();
    }
    return deltas.stream().anyMatch(this::replacesLaterHolder)
        ? Promise.failed(new RetryException(RetryException.Reason.WRITE_CONFLICT))
        : Parallel.forEach(List.copyOf(keysByPrefix.values()), this::checkKey);
  }

  private void addTransientKeys(RowDelta delta, IndexSchema index) {
    byte[] committedPrefix = computePrefix(index, delta.oldRow());
    byte[] finalPrefix = computePrefix(index, delta.getNewRow());
    RowChange next = delta.change();
    for (RowChange change = next.previous(); change != null; change = change.previous()) {
      byte[] prefix = computePrefix(index, change.row());
      if (prefix != null
          && change.statementNumber() < next.statementNumber()
          && !Arrays.equals(prefix, committedPrefix)
          && !Arrays.equals(prefix, finalPrefix)) {
        keysByPrefix.merge(
            prefix,
            new TransientKey(delta.table(), index, prefix, change.statementNumber()),
            (first, second) -> first.statementNumber <= second.statementNumber ? first : second);
      }
      next = change;
    }
  }

  /**
   * Returns whether {@code delta} changes a row that another transaction gave a transient key after
   * this one had taken it.
   */
  private boolean replacesLaterHolder(RowDelta delta) {
    RowChange firstChange = delta.change();
    for (RowChange change = firstChange; change != null; change = change.previous()) {
      firstChange = change;
    }
    for (IndexSchema index : listUniqueIndexes(delta)) {
      byte[] prefix = computePrefix(index, delta.oldRow());
      TransientKey key = prefix == null ? null : keysByPrefix.get(prefix);
      if (key != null && firstChange.statementNumber() > key.statementNumber) {
        return true;
      }
    }
    return false;
  }

  private Promise<Unit> checkKey(TransientKey key) {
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

  private static List<IndexSchema> listUniqueIndexes(RowDelta delta) {
    return delta.table().getIndexes().stream()
        .filter(index -> index.getIndex().kind() == Index.Kind.UNIQUE)
        .filter(index -> index.getIndex().state().isWritable())
        .toList();
  }

  private static byte @Nullable [] computePrefix(IndexSchema index, @Nullable Row row) {
    return row == null ? null : Edges.computeUniqueKey(index.getKeyCodec(), row.values());
  }
}
