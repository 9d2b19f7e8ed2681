package io.kindb.bench.mix;

import static java.util.Objects.requireNonNull;

import io.kindb.bench.model.Operation;
import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Layout;
import io.kindb.bench.schema.Row;
import io.kindb.bench.schema.RowStatement;
import io.kindb.bench.schema.Table;
import io.kindb.bench.schema.TableMapping;
import io.kindb.bench.schema.TableStatements;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The statements of the mix for every table, built once. Immutable. */
final class MixStatements {
  private final Layout layout;
  private final Map<Table, TableMapping> mappings;
  private final Map<Table, RowStatement> selectsByKey = new EnumMap<>(Table.class);
  private final Map<Table, RowStatement> selectsByParent = new EnumMap<>(Table.class);
  private final Map<Table, RowStatement> inserts = new EnumMap<>(Table.class);
  private final Map<Table, RowStatement> bodyUpdates = new EnumMap<>(Table.class);
  private final Map<Table, RowStatement> deletes = new EnumMap<>(Table.class);
  private final RowStatement moveTask;
  private final RowStatement reassignTask;
  private final RowStatement touchTask;

  MixStatements(Dataset dataset) {
    layout = dataset.layout();
    mappings = dataset.createMappings();
    mappings.forEach(
        (table, mapping) -> {
          TableStatements statements = mapping.getStatements();
          selectsByKey.put(table, statements.buildSelectByKey());
          inserts.put(table, statements.buildInsert());
          bodyUpdates.put(table, statements.buildUpdateBody());
          deletes.put(table, statements.buildDelete());
          if (table != Table.WORKSPACES) {
            selectsByParent.put(table, statements.buildSelectByParent());
          }
        });
    TableStatements tasks = requireNonNull(mappings.get(Table.TASKS)).getStatements();
    moveTask = tasks.buildUpdateParent();
    reassignTask = tasks.buildUpdateReference();
    touchTask = requireNonNull(mappings.get(Table.COMMENTS)).getStatements().buildTouchParent();
  }

  TableMapping getMapping(Table table) {
    return requireNonNull(mappings.get(table));
  }

  RowStatement getStatement(Operation operation) {
    Table table = operation.row().table();
    return requireNonNull(
        switch (operation) {
          case Operation.ReadByKey _ -> selectsByKey.get(table);
          case Operation.ListSiblings _ -> selectsByParent.get(table);
          case Operation.Insert _ -> inserts.get(table);
          case Operation.Update update when update.changesParent() -> moveTask;
          case Operation.Update update when update.changesReference() -> reassignTask;
          case Operation.Update _ -> bodyUpdates.get(table);
          case Operation.Delete _ -> deletes.get(table);
        });
  }

  /**
   * Returns the statement that precedes {@code write} in a two-table transaction, or null if it
   * runs alone. In the tenant layout, a new comment also updates its task.
   */
  @Nullable RowStatement findPrecedingStatement(Operation.Write write) {
    boolean insertsComment =
        write instanceof Operation.Insert(Row row) && row.table() == Table.COMMENTS;
    return layout == Layout.TENANT && insertsComment ? touchTask : null;
  }
}
