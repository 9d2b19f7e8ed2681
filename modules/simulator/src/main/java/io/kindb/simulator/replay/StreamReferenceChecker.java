package io.kindb.simulator.replay;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.control.stream.DecodedTransaction;
import io.kindb.runtime.Bytes;
import io.kindb.transaction.constraint.Edges;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BiFunction;

/**
 * Checks, by scanning a consumer's tables, that a commit has left no row without its parent (L6).
 */
final class StreamReferenceChecker {
  private final BiFunction<TableSchema, Long, List<Row>> rowLister;

  /** {@code rowLister} yields the consumer's rows of a table at a timestamp. */
  StreamReferenceChecker(BiFunction<TableSchema, Long, List<Row>> rowLister) {
    this.rowLister = rowLister;
  }

  void checkCommit(DecodedTransaction transaction) {
    var edges = new LinkedHashSet<Edge>();
    for (DecodedTransaction.Change change : transaction.changes()) {
      edges.addAll(change.table().getParentEdges());
      edges.addAll(change.table().getChildEdges());
    }
    for (Edge edge : edges) {
      if (edge.getForeignKey().validated()
          && edge.getForeignKey().state() == ForeignKey.State.PUBLIC
          && edge.getChild().getTable().isVisible()
          && edge.getParent().getTable().isVisible()) {
        checkEdge(edge, transaction);
      }
    }
  }

  private void checkEdge(Edge edge, DecodedTransaction transaction) {
    long timestamp = transaction.source().timestamp();
    var parentKeys = new TreeSet<>(Bytes.ORDER);
    rowLister
        .apply(edge.getParent(), timestamp)
        .forEach(row -> parentKeys.addAll(Edges.listReferencedKeys(edge.getParent(), row)));
    for (Row child : rowLister.apply(edge.getChild(), timestamp)) {
      byte[] key = Edges.computeParentKey(edge, child);
      checkInvariant(
          key == null || parentKeys.contains(key),
          "at lsn=%d the stream leaves %s of %s without its parent on %s",
          transaction.source().commitLsn(),
          Arrays.toString(child.values()),
          edge.getChild().getTable().name(),
          edge.getForeignKey().name());
    }
  }
}
