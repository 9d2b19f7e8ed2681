package io.kindb.transaction.execution;

import io.kindb.catalog.Column;
import io.kindb.catalog.Publication;
import io.kindb.catalog.Schema;
import io.kindb.catalog.StreamProperties;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.RowEvent;
import io.kindb.transaction.buffer.WriteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The names, columns and publications that tables had when a block wrote them, if its DDL has
 * changed those since. A stream sends each write as it was published then.
 */
final class PublicationHistory {
  /** A table's name, its columns, and the publications that include it. */
  record Description(
      String schemaName, String tableName, List<Column> columns, List<Publication> publications) {
    static Description of(Schema schema, Table table) {
      return new Description(
          table.namespace().schemaName(),
          table.name(),
          table.columns(),
          schema.listPublications().stream()
              .filter(publication -> publication.includesTable(table))
              .toList());
    }

    /** A delete has all columns of {@code lastTable}, since one with a target is never delayed. */
    RowEvent.Target createTarget(Publication.Operation operation, Table lastTable) {
      return new RowEvent.Target(
          schemaName,
          tableName,
          publications.stream()
              .filter(publication -> publication.operations().contains(operation))
              .map(Publication::id)
              .toList(),
          operation == Publication.Operation.DELETE
              ? List.of()
              : lastTable.columns().stream()
                  .skip(columns.size())
                  .filter(column -> column.missingValue() == null)
                  .map(Column::id)
                  .toList(),
          listIdentityColumns(lastTable));
    }

    /** A subscriber that still has a dropped column finds no row without its value. */
    private List<RowEvent.NamedColumn> listIdentityColumns(Table lastTable) {
      if (!StreamProperties.usesFullIdentity(lastTable)
          || columns.stream()
              .filter(Column::isTransferred)
              .allMatch(column -> lastTable.columns().get(column.id()).isTransferred())) {
        return List.of();
      }
      return columns.stream().filter(Column::isTransferred).map(RowEvent.NamedColumn::of).toList();
    }
  }

  /** Each description is keyed by the number of the last statement that ran under it. */
  private final Map<Integer, NavigableMap<Integer, Description>> descriptionsByTableId =
      new HashMap<>(0);

  /** The earlier definitions of published tables, keyed as the descriptions are. */
  private final Map<Integer, NavigableMap<Integer, TableSchema>> definitionsByTableId =
      new HashMap<>(0);

  private final Map<Integer, TableSchema> discardedTablesById = new HashMap<>(0);

  /** Returns the last definition of a table that a DROP or TRUNCATE has discarded, or null. */
  @Nullable TableSchema findDiscardedTable(int tableId) {
    return discardedTablesById.get(tableId);
  }

  boolean isEmpty() {
    return descriptionsByTableId.isEmpty();
  }

  /** The writes of {@code buffer} conform to {@code previous}, which {@code next} replaces. */
  void recordSchemaChange(WriteBuffer buffer, Schema base, Schema previous, Schema next) {
    for (TableSchema table : previous.getTables()) {
      TableSchema successor = next.findTable(table.getId());
      if (!buffer.mayHaveChanges(table.getId())) {
        continue;
      }
      // No subscriber has a table that the block has created.
      int oid = table.getTable().getOid();
      if (successor == null
          && base.getTables().stream().anyMatch(old -> old.getTable().getOid() == oid)) {
        discardedTablesById.put(table.getId(), table);
      }
      if (successor != null
          && previous.isPublished(table)
          && !table.getTable().equals(successor.getTable())) {
        definitionsByTableId
            .computeIfAbsent(table.getId(), _ -> new TreeMap<>())
            .putIfAbsent(buffer.getStatementCount(), table);
      }
      var description = Description.of(previous, table.getTable());
      if (successor == null || !description.equals(Description.of(next, successor.getTable()))) {
        descriptionsByTableId
            .computeIfAbsent(table.getId(), _ -> new TreeMap<>())
            .putIfAbsent(buffer.getStatementCount(), description);
      }
    }
  }

  boolean wasPublished(int tableId) {
    NavigableMap<Integer, Description> descriptions = descriptionsByTableId.get(tableId);
    return descriptions != null
        && descriptions.values().stream().anyMatch(earlier -> !earlier.publications.isEmpty());
  }

  /** Returns null if nothing has changed since statement {@code statementNumber}. */
  @Nullable Description findDescription(int statementNumber, int tableId) {
    return findVersion(descriptionsByTableId.get(tableId), statementNumber);
  }

  /** Returns null if the table has not changed since statement {@code statementNumber}. */
  @Nullable TableSchema findDefinition(int statementNumber, int tableId) {
    return findVersion(definitionsByTableId.get(tableId), statementNumber);
  }

  private static <T> @Nullable T findVersion(
      @Nullable NavigableMap<Integer, T> versions, int statementNumber) {
    Map.Entry<Integer, T> entry = versions == null ? null : versions.ceilingEntry(statementNumber);
    return entry == null ? null : entry.getValue();
  }
}
