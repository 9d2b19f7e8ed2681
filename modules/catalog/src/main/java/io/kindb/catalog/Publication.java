package io.kindb.catalog;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.List;

/**
 * A set of tables whose changes a replication slot can send.
 *
 * @param streamIds the {@link StreamProperties#id} of each listed table. Some may have been dropped
 */
@Tag(11)
@Since(5)
public record Publication(
    int id,
    int databaseId,
    String name,
    boolean hasAllTables,
    List<Integer> streamIds,
    List<Operation> operations)
    implements CatalogObject {
  /** The kinds of changes. */
  public enum Operation {
    @Tag(0)
    INSERT,
    @Tag(1)
    UPDATE,
    @Tag(2)
    DELETE,
    @Tag(3)
    TRUNCATE
  }

  public static boolean isPublished(Catalog catalog, Table table) {
    return catalog
        .streamObjects(Publication.class)
        .anyMatch(publication -> publication.includesTable(table));
  }

  /** An import's own tables hold the password of its source. */
  public static boolean isPublishable(Table table) {
    return table.isVisible() && !table.namespace().schemaName().equals(DatabaseLock.CONTROL_SCHEMA);
  }

  public boolean includesTable(Table table) {
    return table.namespace().databaseId() == databaseId
        && isPublishable(table)
        && (hasAllTables || streamIds.contains(table.streamProperties().id()));
  }

  public static SqlException createUndefinedError(String name) {
    return new SqlException(
        SqlState.UNDEFINED_OBJECT, "publication \"%s\" does not exist".formatted(name));
  }
}
