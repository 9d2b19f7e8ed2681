package io.kindb.server.admin;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Table;

/** Names tables so that those of different schemas and databases differ. */
final class TableLabels {
  private TableLabels() {}

  static String formatLabel(Catalog catalog, Table table) {
    NamespaceKey namespace = table.namespace();
    String prefix = namespace.isPublic() ? "" : namespace.schemaName() + ".";
    return catalog
            .streamDatabases()
            .filter(
                database ->
                    database.id() == namespace.databaseId()
                        && !database.equals(DatabaseEntry.DEFAULT))
            .findAny()
            .map(database -> database.name() + "." + namespace.schemaName() + ".")
            .orElse(prefix)
        + table.name();
  }
}
