package io.kindb.transaction.execution;

import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.transaction.buffer.WriteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The foreign keys under which a block wrote its rows, including those that its DDL has dropped.
 */
final class ForeignKeyHistory {
  /** {@code foreignKey} was in force up to the statement {@code lastStatementNumber}. */
  record Entry(ForeignKey foreignKey, Table child, Table parent, int lastStatementNumber) {
    Entry(Edge edge, int lastStatementNumber) {
      this(
          edge.getForeignKey(),
          edge.getChild().getTable(),
          edge.getParent().getTable(),
          lastStatementNumber);
    }
  }

  private final Map<Integer, List<Entry>> droppedKeysByChildId = new HashMap<>(0);

  /** The writes of {@code buffer} conform to {@code previous}, which {@code next} replaces. */
  void recordSchemaChange(WriteBuffer buffer, Schema previous, Schema next) {
    for (TableSchema table : previous.getTables()) {
      if (!buffer.mayHaveChanges(table.getId())) {
        continue;
      }
      List<Entry> keptKeys = listCurrentKeys(next, table.getId());
      for (Edge edge : table.getParentEdges()) {
        if (keptKeys.stream()
            .noneMatch(
                kept ->
                    kept.foreignKey.id() == edge.getForeignKey().id()
                        && kept.parent.id() == edge.getParent().getId())) {
          droppedKeysByChildId
              .computeIfAbsent(table.getId(), _ -> new ArrayList<>())
              .add(new Entry(edge, buffer.getStatementCount()));
        }
      }
    }
  }

  /** Returns the foreign keys of a table in {@code schema}, and then its dropped ones. */
  List<Entry> listKeys(Schema schema, int childTableId) {
    var entries = new ArrayList<>(listCurrentKeys(schema, childTableId));
    entries.addAll(droppedKeysByChildId.getOrDefault(childTableId, List.of()));
    return entries;
  }

  private static List<Entry> listCurrentKeys(Schema schema, int childTableId) {
    TableSchema table = schema.findTable(childTableId);
    return table == null
        ? List.of()
        : table.getParentEdges().stream().map(edge -> new Entry(edge, Integer.MAX_VALUE)).toList();
  }
}
