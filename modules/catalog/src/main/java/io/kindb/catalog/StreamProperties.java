package io.kindb.catalog;

import io.kindb.runtime.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What logical replication knows of a table. It survives a TRUNCATE and a rewrite, which give the
 * table a new id.
 *
 * @param id the table's id when it first got these properties
 * @param truncationVersion the catalog version under which the table was last truncated while it
 *     was published, or 0
 * @param truncationName the table's name at that time, or null before cluster version 6
 */
public record StreamProperties(
    int id,
    boolean hasFullIdentity,
    long truncationVersion,
    @Since(6) @Nullable TableName truncationName) {
  /** A table's name within its database. */
  public record TableName(String schemaName, String name) {
    public static TableName of(Table table) {
      return new TableName(table.namespace().schemaName(), table.name());
    }
  }

  /** Returns whether a consumer finds a row by the same names and values in both definitions. */
  public static boolean hasSameIdentity(Table first, Table second) {
    return describeDelete(first).equals(describeDelete(second));
  }

  /** Returns whether updates and deletes carry the whole old row. */
  public static boolean usesFullIdentity(Table table) {
    return table.streamProperties().hasFullIdentity() || table.primaryKeyName().isEmpty();
  }

  /** Returns what identifies a row to the consumer. */
  private static List<Object> describeDelete(Table table) {
    boolean hasFullIdentity = table.streamProperties().hasFullIdentity();
    return List.of(
        table.namespace(),
        table.name(),
        table.isVisible(),
        hasFullIdentity,
        table.columns().stream()
            .filter(Column::isTransferred)
            .filter(
                column ->
                    hasFullIdentity
                        || table.primaryKeyName().isEmpty()
                        || table.primaryKeyColumnIds().contains(column.id()))
            .map(column -> List.of(column.name(), column.type()))
            .toList());
  }
}
