package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.LockResult;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.buffer.RowReader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * The row locks that keep other writers out of the subtrees that a commit deletes (I10).
 *
 * <p>Other writers lock a row's <i>stored</i> ancestors. If the transaction itself brings a row
 * below a deleted root, they do not find that root, so the row needs such a lock too.
 */
final class SubtreeLocks {
  /** A new key of a parent, which adopts the dangling references under {@code prefix}. */
  private record Adoption(Edge edge, byte[] prefix) {}

  private final WriteScope scope;
  private final RowReader reader;

  private final CommitPlan plan;
  private final Set<byte[]> keys = new TreeSet<>(Keys.LOGICAL_ORDER);
  private final Map<byte[], LockResult> resultsByKey = KeyMap.createLookupMap();
  private final List<Adoption> adoptions = new ArrayList<>(0);
  private final List<Row> adoptedRows = new ArrayList<>(0);

  SubtreeLocks(WriteScope scope, CommitPlan plan) {
    this.scope = scope;
    reader = scope.createRowReader();

    this.plan = plan;
  }

  void addRoot(RowDelta delete) {
    keys.add(delete.change().key());
  }

  /** Adds the stored rows to whose subtrees {@code delta} may give new ancestors. */
  void addWrite(RowDelta delta) {
    if (!delta.changesKeyColumns() || delta.change().kind().createsTombstone()) {
      return;
    }
    if (delta.oldRow() != null
        && (delta.table().reachesBlockingEdge() || delta.table().hasCascadeSteps())) {
      keys.add(delta.change().key());
    }
    Row newRow = delta.getNewRow();
    for (Edge edge : delta.table().getChildEdges()) {
      if (newRow != null
          && edge.allowsDanglingReferences()
          && edge.getDeleteBehavior() == DeleteBehavior.CASCADE) {
        byte[] prefix = Edges.computeChangedPrefix(edge, newRow, delta.oldRow());
        if (prefix != null) {
          adoptions.add(new Adoption(edge, prefix));
        }
      }
    }
  }

  Promise<Unit> acquireAll() {
    return Parallel.forEach(adoptions, this::addAdoptedRows)
        .then(
            _ ->
                scope
                    .locks()
                    .acquireLocks(
                        keys.stream().map(key -> new LockTarget(key, RowLockMode.DELETE)).toList()))
        .map(
            results -> {
              if (!results.stream().allMatch(LockResult::isLocked)) {
                throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
              }
              Iterator<LockResult> remaining = results.iterator();
              keys.forEach(key -> resultsByKey.put(key, remaining.next()));
              adoptedRows.forEach(
                  row ->
                      plan.requireLive(
                          RowConditions.createPathCondition(scope, row, RowLockMode.DELETE)));
              return Unit.VALUE;
            });
  }

  /** Returns the row of a delete that did not read it, as its lock found it. */
  Row decodeRoot(RowDelta delete) {
    byte[] key = delete.change().key();
    return delete
        .table()
        .getRowCodec()
        .decodeRow(key, requireNonNull(requireNonNull(resultsByKey.get(key)).value()));
  }

  private Promise<Unit> addAdoptedRows(Adoption adoption) {
    Edge edge = adoption.edge;
    return reader
        .matchPrefix(edge.getChild(), edge.getReverseIndex(), adoption.prefix)
        .map(
            matches -> {
              // A dangling row may take a new primary key before it is locked.
              plan.requireNoOtherEntries(adoption.prefix, matches);
              for (Row row : matches.getRows()) {
                RowChange change = scope.buffer().findChange(row.key());
                if (change == null) {
                  adoptedRows.add(row);
                }
                if (change == null || change.base() != null) {
                  keys.add(row.key());
                }
              }
              return Unit.VALUE;
            });
  }
}
