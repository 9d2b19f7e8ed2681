package io.kindb.transaction.constraint;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.LockResult;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.KeyMatches;
import io.kindb.transaction.buffer.RowReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Finds the children that a transaction itself deletes or updates for a batch of referential
 * actions. A transaction requests locks serially, so the children of a batch share their requests.
 */
final class ExpandedChildren {
  /** The lookup of the children of one action. */
  static final class Search {
    private final Edge edge;
    private final byte[] prefix;
    private final boolean parentDeleted;
    private List<Row> rows = List.of();
    private boolean isComplete;

    Search(Edge edge, byte[] prefix, boolean parentDeleted) {
      this.edge = edge;
      this.prefix = prefix;
      this.parentDeleted = parentDeleted;
    }

    List<Row> getRows() {
      return rows;
    }
  }

  private record Child(Search search, Row row) {}

  /** The rows of one request for locks are handled in one task. */
  private static final int LOCK_BATCH_SIZE = 4_096;

  private final WriteScope scope;
  private final RowReader reader;
  private final LongConsumer countListener;

  /** Includes the rows that the caller holds and has not buffered yet. */
  private long foundRowCount;

  /** {@code countListener} gets each new total of found and held rows, and may throw. */
  ExpandedChildren(
      WriteScope scope, RowReader reader, long heldRowCount, LongConsumer countListener) {
    this.countListener = countListener;
    this.scope = scope;
    this.reader = reader;
    foundRowCount = heldRowCount;
  }

  /**
   * Gives each search the rows under its prefix. A locking attempt holds the lock of their parent,
   * so no child can be added, and it reads them again until it has locked all in their newest
   * versions.
   */
  Promise<Unit> findAndLock(List<Search> searches) {
    if (searches.isEmpty()) {
      return Promise.done();
    }
    Promise<Unit> found = Parallel.forEach(searches, this::findRows);
    return scope.locks().isLocking()
        ? found
            .then(_ -> lockRows(searches))
            .then(_ -> findAndLock(searches.stream().filter(search -> !search.isComplete).toList()))
        : found;
  }

  private Promise<Unit> findRows(Search search) {
    foundRowCount -= search.rows.size();
    return reader
        .matchPrefix(
            search.edge.getChild(), search.edge.getReverseIndex(), search.prefix, this::countRows)
        .map(
            matches -> {
              checkNoTombstone(search, matches);
              search.rows = matches.getRows();
              search.isComplete = true;
              return Unit.VALUE;
            });
  }

  private void countRows(int rowCount) {
    foundRowCount += rowCount;
    countListener.accept(foundRowCount);
    scope.buffer().checkCapacity(foundRowCount, 0, reader.getHeldRowBytes());
  }

  /** An expanded delete has no tombstone that could await the descendants of a deleted child. */
  private void checkNoTombstone(Search search, KeyMatches matches) {
    if (deletesRows(search) && matches.getTombstoneKey() != null) {
      throw new RetryException(RetryException.Reason.CASCADE_RUNNING, matches.getTombstoneKey());
    }
  }

  private boolean deletesRows(Search search) {
    return search.parentDeleted
        && scope.timing().getDeleteBehavior(search.edge) == DeleteBehavior.CASCADE;
  }

  /** Marks the searches that have a changed row as incomplete. */
  private Promise<Unit> lockRows(List<Search> searches) {
    var children = new ArrayList<Child>();
    for (Search search : searches) {
      search.rows.stream()
          .sorted(Comparator.comparing(Row::key, Keys.LOGICAL_ORDER))
          .forEach(row -> children.add(new Child(search, row)));
    }
    return Slices.forEachBatch(
        scope.buffer().getLoop(), children, LOCK_BATCH_SIZE, this::lockBatch);
  }

  private Promise<Unit> lockBatch(List<Child> batch) {
    List<Child> stored =
        batch.stream().filter(child -> scope.buffer().findChange(child.row.key()) == null).toList();
    return scope
        .locks()
        .acquireLocks(stored.stream().map(this::createTarget).toList())
        .map(
            results -> {
              for (int index = 0; index < stored.size(); index++) {
                checkVersion(stored.get(index), results.get(index));
              }
              return Unit.VALUE;
            });
  }

  private LockTarget createTarget(Child child) {
    return new LockTarget(
        child.row, deletesRows(child.search) ? RowLockMode.DELETE : RowLockMode.UPDATE);
  }

  private void checkVersion(Child child, LockResult result) {
    RepeatableView view = scope.repeatableView();
    if (!AttemptLocks.hasSameVersion(result, child.row)) {
      child.search.isComplete = false;
    } else if (view != null && child.row.version() > view.timestamp()) {
      throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
    }
  }
}
