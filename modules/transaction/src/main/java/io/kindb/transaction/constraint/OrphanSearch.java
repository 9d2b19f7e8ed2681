package io.kindb.transaction.constraint;

import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.kvclient.RetryException;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.transaction.constraint.AncestorGraph.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Finds references whose parent is gone and that no cascade will remove.
 *
 * <p>Tombstones have no history, so a candidate from a snapshot is confirmed in the newest state:
 * first its parent and ancestors are read, and then the row itself. A tombstone outlives the rows
 * below it, so a row that still holds its reference at the end was covered by none.
 */
public final class OrphanSearch {
  /** Bounds the parent rows that are in flight, which no transaction's size may count. */
  private static final int MAX_PARENT_READ_COUNT = 16;

  private final WriteScope snapshotScope;
  private final WriteScope latestScope;

  public OrphanSearch(WriteScope snapshotScope, WriteScope latestScope) {
    this.snapshotScope = snapshotScope;
    this.latestScope = latestScope;
  }

  /** Returns the orphans among {@code children}, which were read at the snapshot. */
  public Promise<List<Row>> findOrphans(Edge edge, List<Row> children) {
    return selectWithoutParent(snapshotScope, edge, children)
        .then(rows -> selectWithoutParent(latestScope, edge, rows))
        .then(
            rows ->
                new DeletedAncestorCheck(latestScope).selectNotPendingDelete(edge.getChild(), rows))
        .then(rows -> selectUnchanged(edge, rows));
  }

  /**
   * As {@link #findOrphans}, for rows that had no parent at the snapshot. It trusts no tombstone to
   * remove a reference, and fails with a {@link RetryException} while one may. A cascade cannot
   * pass a row that the transaction has changed.
   */
  public Promise<List<Row>> confirmOrphans(Edge edge, List<Row> children) {
    return findOrphans(edge, children)
        .then(
            orphans ->
                !orphans.isEmpty()
                    ? Promise.of(orphans)
                    : selectByParent(latestScope, edge, children, parent -> parent.getRow() == null)
                        .then(rows -> selectUnchanged(edge, rows))
                        .then(
                            rows ->
                                rows.isEmpty()
                                    ? Promise.of(rows)
                                    : Promise.failed(createRetry(rows))));
  }

  private RetryException createRetry(List<Row> pendingDeleteRows) {
    return new RetryException(
        pendingDeleteRows.stream()
                .allMatch(row -> latestScope.buffer().findChange(row.key()) == null)
            ? RetryException.Reason.CASCADE_RUNNING
            : RetryException.Reason.WRITE_CONFLICT);
  }

  private static Promise<List<Row>> selectWithoutParent(
      WriteScope scope, Edge edge, List<Row> children) {
    return selectByParent(
        scope,
        edge,
        children,
        parent -> parent.getRow() == null && parent.matches.getTombstoneKey() == null);
  }

  private static Promise<List<Row>> selectByParent(
      WriteScope scope, Edge edge, List<Row> children, Predicate<Node> condition) {
    var childIndexesByKey = new TreeMap<byte[], List<Integer>>(Bytes.ORDER);
    for (int index = 0; index < children.size(); index++) {
      byte[] parentKey = Edges.computeParentKey(edge, children.get(index));
      if (parentKey != null) {
        childIndexesByKey.computeIfAbsent(parentKey, _ -> new ArrayList<>()).add(index);
      }
    }
    var selectedIndexes = new BitSet();
    return Parallel.map(
            List.copyOf(childIndexesByKey.entrySet()),
            MAX_PARENT_READ_COUNT,
            entry -> {
              // Each parent has its own graph, so its row is dropped when it has been tested.
              var graph = new AncestorGraph(scope, _ -> false);
              Node parent = graph.addKey(edge, entry.getKey(), false);
              return graph
                  .load()
                  .map(
                      unit -> {
                        if (condition.test(parent)) {
                          entry.getValue().forEach(selectedIndexes::set);
                        }
                        return unit;
                      });
            })
        .map(_ -> selectedIndexes.stream().mapToObj(children::get).toList());
  }

  private Promise<List<Row>> selectUnchanged(Edge edge, List<Row> children) {
    IndexSchema index = edge.getReverseIndex();
    return latestScope
        .createRowReader()
        .getRows(edge.getChild(), children.stream().map(Row::key).toList())
        .map(
            latestRows -> {
              var selected = new ArrayList<Row>();
              for (int position = 0; position < children.size(); position++) {
                Row child = children.get(position);
                Row latest = latestRows.get(position);
                if (latest != null
                    && Arrays.equals(index.computeEntryKey(child), index.computeEntryKey(latest))) {
                  selected.add(child);
                }
              }
              return selected;
            });
  }
}
