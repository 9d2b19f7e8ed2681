package io.kindb.integrity.constraint;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.integrity.buffer.RowChange;
import io.kindb.integrity.buffer.RowDelta;
import io.kindb.partition.protocol.LockMode;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.IntentSet;
import io.kindb.txn.Parallel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The intents that keep other writers out of the subtrees that a commit deletes (I10).
 *
 * <p>Other writers lock a row's <i>stored</i> ancestors. If the transaction itself brings a row
 * below a deleted root, they do not find that root, so the row needs an intent too.
 */
final class SubtreeIntents {
  /** A new key of a parent, which adopts the dangling references under {@code prefix}. */
  private record Adoption(Edge edge, byte[] prefix) {}

  private final WriteScope scope;
  private final IntentSet intents;
  private final CommitPlan plan;
  private final Set<byte[]> keys = new TreeSet<>(Bytes.ORDER);
  private final List<Adoption> adoptions = new ArrayList<>(0);
  private final List<Row> adoptedRows = new ArrayList<>(0);

  SubtreeIntents(WriteScope scope, IntentSet intents, CommitPlan plan) {
    this.scope = scope;
    this.intents = intents;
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
        && (delta.table().reachesBlockingEdge() || Edges.hasCascadeSteps(delta.table()))) {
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
                intents.acquireAll(
                    keys.stream()
                        .map(key -> new IntentSet.Target(key, LockMode.EXCLUSIVE))
                        .toList()))
        .map(
            _ -> {
              adoptedRows.forEach(row -> plan.requireIntent(row, intents.getToken(row.key())));
              return Unit.VALUE;
            });
  }

  private Promise<Unit> addAdoptedRows(Adoption adoption) {
    Edge edge = adoption.edge;
    return scope
        .createRowReader()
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
