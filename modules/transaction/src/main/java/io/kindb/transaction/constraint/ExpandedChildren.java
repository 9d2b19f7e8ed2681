package io.kindb.transaction.constraint;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Promise;
import io.kindb.transaction.buffer.KeyMatches;
import io.kindb.transaction.buffer.RowReader;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the children that a transaction itself deletes or updates for a referential action. */
final class ExpandedChildren {
  private ExpandedChildren() {}

  /**
   * Yields the rows under {@code prefix}. A locking attempt holds the lock of their parent, so no
   * child can be added, and it reads them again until it has locked all in their newest versions.
   */
  static Promise<Collection<Row>> findAndLock(
      WriteScope scope, RowReader reader, Edge edge, byte[] prefix, boolean parentDeleted) {
    boolean deletes =
        parentDeleted && scope.timing().getDeleteBehavior(edge) == DeleteBehavior.CASCADE;
    Promise<Collection<Row>> children =
        reader
            .matchPrefix(edge.getChild(), edge.getReverseIndex(), prefix)
            .map(matches -> listChildren(matches, deletes));
    if (!scope.locks().isLocking()) {
      return children;
    }
    RowLockMode mode = deletes ? RowLockMode.DELETE : RowLockMode.UPDATE;
    return children.then(
        rows ->
            lockRows(scope, rows, mode)
                .then(
                    unchanged ->
                        unchanged
                            ? Promise.of(rows)
                            : findAndLock(scope, reader, edge, prefix, parentDeleted)));
  }

  /** An expanded delete has no tombstone that could await the descendants of a deleted child. */
  private static Collection<Row> listChildren(KeyMatches matches, boolean deletes) {
    if (deletes && matches.getTombstoneKey() != null) {
      throw new RetryException(RetryException.Reason.CASCADE_RUNNING, matches.getTombstoneKey());
    }
    return matches.getRows();
  }

  /** Yields whether every row is unchanged. */
  private static Promise<Boolean> lockRows(
      WriteScope scope, Collection<Row> children, RowLockMode mode) {
    List<Row> rows =
        children.stream()
            .filter(row -> scope.buffer().findChange(row.key()) == null)
            .sorted(Comparator.comparing(Row::key, Keys.LOGICAL_ORDER))
            .toList();
    RepeatableView view = scope.repeatableView();
    return scope
        .locks()
        .acquireLocks(rows.stream().map(row -> new LockTarget(row, mode)).toList())
        .map(
            results -> {
              boolean unchanged =
                  IntStream.range(0, rows.size())
                      .allMatch(
                          index ->
                              AttemptLocks.hasSameVersion(results.get(index), rows.get(index)));
              if (view != null
                  && unchanged
                  && rows.stream().anyMatch(row -> row.version() > view.timestamp())) {
                throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
              }
              return unchanged;
            });
  }
}
