package io.kindb.transaction.constraint;

import io.kindb.catalog.ColumnType;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The deferred checks that were pending when a block dropped their foreign key. They apply to a NOT
 * VALID key between the same columns, which exempts the block's earlier writes from its own checks.
 */
final class DroppedKeyChecks {
  /** Includes the types, since pending values do not fit a column whose type has changed. */
  private record KeyColumns(int baseTableId, List<Integer> columnIds, List<ColumnType> types) {}

  private record Entry(
      int savepoint,
      ForeignKey key,
      List<KeyColumns> columns,
      List<@Nullable Object[]> keyValues) {}

  private final IntUnaryOperator baseIdResolver;
  private final List<Entry> entries = new ArrayList<>(0);

  DroppedKeyChecks(IntUnaryOperator baseIdResolver) {
    this.baseIdResolver = baseIdResolver;
  }

  void addChecks(int savepoint, Edge edge, List<@Nullable Object[]> keyValues) {
    entries.add(new Entry(savepoint, edge.getForeignKey(), listKeyColumns(edge), keyValues));
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  void rollbackToSavepoint(int savepoint) {
    entries.removeIf(entry -> entry.savepoint > savepoint);
  }

  /**
   * Returns the values that {@code edge} inherits from the dropped keys that match {@code filter}.
   */
  List<@Nullable Object[]> listInheritedValues(Edge edge, Predicate<ForeignKey> filter) {
    var keyValues = new ArrayList<@Nullable Object[]>();
    for (Entry entry : entries) {
      if (filter.test(entry.key) && entry.columns.equals(listKeyColumns(edge))) {
        keyValues.addAll(entry.keyValues);
      }
    }
    return keyValues;
  }

  private List<KeyColumns> listKeyColumns(Edge edge) {
    return List.of(
        describeColumns(edge.getChild(), edge.getForeignKey().childColumnIds()),
        describeColumns(edge.getParent(), edge.getForeignKey().parentColumnIds()));
  }

  private KeyColumns describeColumns(TableSchema table, List<Integer> columnIds) {
    return new KeyColumns(
        baseIdResolver.applyAsInt(table.getId()),
        columnIds,
        columnIds.stream().map(id -> table.getTable().columns().get(id).type()).toList());
  }
}
