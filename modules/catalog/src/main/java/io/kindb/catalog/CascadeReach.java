package io.kindb.catalog;

import io.kindb.runtime.Codec;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells which running cascades a schema change must wait for (I14).
 *
 * <p>A cascade <em>reaches</em> the child table of each edge that it follows, and from there
 * follows every edge if it deletes rows. A table is <em>changed</em> if its definition, or a
 * foreign key at either end of it, differs. A cascade that reaches no changed table has the same
 * steps under both catalogs.
 *
 * <p>A table's storage holds the tombstones of its roots. It becomes read-only before that storage
 * is replaced, so a change of its state also waits for the cascades that start in it.
 */
public final class CascadeReach {
  private static final Codec<Table> TABLE_CODEC = RecordCodec.create(Table.class);

  private final Set<Integer> unaffectedKeyIds = new HashSet<>();

  /** Compares the catalog of {@code previous} with {@code next}. */
  public CascadeReach(Schema previous, Catalog next) {
    this(previous, next, Set.of());
  }

  /** Also takes the tables of {@code extraTableIds} for changed. */
  public CascadeReach(Schema previous, Catalog next, Set<Integer> extraTableIds) {
    Set<Integer> changedTableIds = findChangedTableIds(previous, next);
    changedTableIds.addAll(extraTableIds);
    var queue = new ArrayDeque<Edge>();
    for (TableSchema table : previous.getTables()) {
      table.getParentEdges().forEach(edge -> unaffectedKeyIds.add(edge.getForeignKey().id()));
      if (changedTableIds.contains(table.getId())) {
        queue.addAll(table.getParentEdges());
      }
    }
    for (Table table : next.tables()) {
      TableSchema previousTable = previous.findTable(table.id());
      if (previousTable != null && previousTable.getTable().state() != table.state()) {
        queue.addAll(previousTable.getChildEdges());
      }
    }
    while (!queue.isEmpty()) {
      Edge edge = queue.remove();
      if (unaffectedKeyIds.remove(edge.getForeignKey().id())
          && edge.getDeleteBehavior().changesChildren()) {
        edge.getParent().getParentEdges().stream()
            .filter(upperEdge -> upperEdge.getDeleteBehavior() == DeleteBehavior.CASCADE)
            .forEach(queue::add);
      }
    }
  }

  /**
   * Returns whether a cascade that follows {@code foreignKeyId} can reach a changed table. That
   * holds for every key that the previous catalog lacks.
   */
  public boolean isAffected(int foreignKeyId) {
    return !unaffectedKeyIds.contains(foreignKeyId);
  }

  private static Set<Integer> findChangedTableIds(Schema previous, Catalog next) {
    var tableIds = new HashSet<Integer>();
    previous.getTables().forEach(table -> tableIds.add(table.getId()));
    for (Table table : next.tables()) {
      TableSchema previousTable = previous.findTable(table.id());
      if (previousTable != null && isSameTable(previousTable.getTable(), table)) {
        tableIds.remove(table.id());
      }
    }
    var previousKeys = new HashSet<>(previous.getCatalog().foreignKeys());
    var nextKeys = new HashSet<>(next.foreignKeys());
    Stream.concat(previous.getCatalog().foreignKeys().stream(), next.foreignKeys().stream())
        .filter(key -> !previousKeys.contains(key) || !nextKeys.contains(key))
        .forEach(
            key -> {
              tableIds.add(key.childTableId());
              tableIds.add(key.parentTableId());
            });
    return tableIds;
  }

  /** {@code equals} compares the columns' missing values by identity. */
  private static boolean isSameTable(Table first, Table second) {
    return first.equals(second)
        || Arrays.equals(TABLE_CODEC.encode(first), TABLE_CODEC.encode(second));
  }
}
