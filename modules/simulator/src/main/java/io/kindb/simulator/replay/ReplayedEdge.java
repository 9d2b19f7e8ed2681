package io.kindb.simulator.replay;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A foreign key that deletes apply, with its columns as indexes in {@link ReplayedRow#COLUMNS}. */
record ReplayedEdge(
    ForeignKey foreignKey,
    DeleteBehavior behavior,
    List<Integer> childColumns,
    List<Integer> parentColumns,
    List<Integer> nulledColumns) {

  static List<ReplayedEdge> listEdges(Schema schema) {
    return schema.getTables().stream()
        .filter(ReplayedRow::isReplayed)
        .flatMap(table -> table.getParentEdges().stream())
        .filter(edge -> edge.getDeleteBehavior() != DeleteBehavior.IGNORE)
        .map(ReplayedEdge::convertEdge)
        .toList();
  }

  int getChildTableId() {
    return foreignKey.childTableId();
  }

  int getParentTableId() {
    return foreignKey.parentTableId();
  }

  /** Returns the key that {@code child} references, or null if it contains a NULL. */
  @Nullable List<@Nullable Object> findReference(ReplayedRow child) {
    List<@Nullable Object> values = child.getValues(childColumns);
    return values.contains(null) ? null : values;
  }

  boolean isParent(ReplayedRow parent, ReplayedRow child) {
    for (int index = 0; index < childColumns.size(); index++) {
      Object value = child.values().get(childColumns.get(index));
      if (value == null || !value.equals(parent.values().get(parentColumns.get(index)))) {
        return false;
      }
    }
    return true;
  }

  boolean hasSameEnds(ReplayedEdge other) {
    return getChildTableId() == other.getChildTableId()
        && getParentTableId() == other.getParentTableId()
        && childColumns.equals(other.childColumns)
        && parentColumns.equals(other.parentColumns);
  }

  private static ReplayedEdge convertEdge(Edge edge) {
    ForeignKey key = edge.getForeignKey();
    return new ReplayedEdge(
        key,
        edge.getDeleteBehavior(),
        ReplayedRow.findIndexes(edge.getChild(), key.childColumnIds()),
        ReplayedRow.findIndexes(edge.getParent(), key.parentColumnIds()),
        ReplayedRow.findIndexes(edge.getChild(), key.nulledColumnIds()));
  }

  @Override
  public String toString() {
    return "%s (ON DELETE %s)".formatted(foreignKey.name(), behavior);
  }
}
