package io.kindb.control.plan;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Publication;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Keeps the earlier changes of a block sendable through one of its DDL statements. A stream learns
 * of a block only from its commit, and from the catalogs before and after it.
 */
final class StreamedChanges {
  private final Catalog previousView;
  private final Catalog view;
  private final Catalog base;

  /** The statement turns the view of {@code previous} into {@code view}. */
  StreamedChanges(StagedCatalog previous, Catalog view) {
    base = previous.base();
    previousView = previous.view();
    this.view = view;
  }

  /**
   * Returns the tables whose deletes or updates get other publications. A cascade that ran after
   * the commit would be sent under those.
   */
  Set<Integer> listRepublishedTableIds() {
    var tableIds = new TreeSet<Integer>();
    if (!listPublications(previousView).equals(listPublications(view))) {
      for (Table table : previousView.tables()) {
        if (!mapOperationsById(previousView, table).equals(mapOperationsById(view, table))) {
          tableIds.add(table.id());
        }
      }
    }
    return tableIds;
  }

  /**
   * Throws SQLSTATE 0A000 if the commit could not show a published write or TRUNCATE. No subscriber
   * has a table that the block has created.
   *
   * @param rewrittenTableIds the tables with buffered rows that a rewrite copies
   */
  void checkStatement(List<Integer> rewrittenTableIds) {
    if (listPublications(previousView).isEmpty() && listPublications(base).isEmpty()) {
      return;
    }
    Map<Integer, Table> baseTables = mapByStreamId(base);
    Map<Integer, Table> viewTables = mapByStreamId(view);
    for (Table table : previousView.tables()) {
      Table baseTable = baseTables.get(table.streamProperties().id());
      Table successor = viewTables.get(table.streamProperties().id());
      if (baseTable == null) {
        continue;
      }
      if (isTruncated(table, baseTable)
          && !listTruncatingIds(previousView, table)
              .equals(successor == null ? List.of() : listTruncatingIds(view, successor))) {
        throw createError(
            "dropping the published table \"%s\", or changing its publications, in a transaction that has truncated it"
                .formatted(table.name()));
      }
      if (isTruncated(table, baseTable)
          && successor != null
          && !Objects.equals(
              table.streamProperties().truncationName(),
              successor.streamProperties().truncationName())) {
        throw createError(
            "truncating the published table \"%s\" under two names in one transaction"
                .formatted(table.name()));
      }
      // The commit would hold every row as an insert.
      if (rewrittenTableIds.contains(table.id())
          && (Publication.isPublished(previousView, table)
              || Publication.isPublished(base, baseTable))) {
        throw createError(
            "rewriting the published table \"%s\" in a transaction that has written it"
                .formatted(table.name()));
      }
    }
  }

  /**
   * Throws SQLSTATE 0A000 if a table in {@code truncatedTableIds} has the name of another one in
   * {@code writtenTables}. The TRUNCATE would precede those writes, and a subscriber keep them.
   */
  void checkTruncation(List<Integer> truncatedTableIds, List<WrittenTable> writtenTables) {
    for (Table table : previousView.tables()) {
      if (truncatedTableIds.contains(table.id())
          && !listTruncatingIds(previousView, table).isEmpty()
          && writtenTables.stream()
              .anyMatch(
                  written ->
                      written.oid() != table.getOid()
                          && written.namespace().equals(table.namespace())
                          && written.name().equals(table.name()))) {
        throw createError(
            "truncating the published table \"%s\" in a transaction that has written another table of that name"
                .formatted(table.name()));
      }
    }
  }

  private static Map<Integer, List<Publication.Operation>> mapOperationsById(
      Catalog catalog, Table table) {
    return listPublications(catalog, table).stream()
        .collect(Collectors.toMap(Publication::id, Publication::operations));
  }

  private static boolean isTruncated(Table table, Table baseTable) {
    return table.streamProperties().truncationVersion()
        > baseTable.streamProperties().truncationVersion();
  }

  private static List<Integer> listTruncatingIds(Catalog catalog, Table table) {
    return listPublications(catalog, table).stream()
        .filter(publication -> publication.operations().contains(Publication.Operation.TRUNCATE))
        .map(Publication::id)
        .toList();
  }

  private static List<Publication> listPublications(Catalog catalog) {
    return catalog.streamObjects(Publication.class).toList();
  }

  private static List<Publication> listPublications(Catalog catalog, Table table) {
    return catalog
        .streamObjects(Publication.class)
        .filter(publication -> publication.includesTable(table))
        .toList();
  }

  private static NavigableMap<Integer, Table> mapByStreamId(Catalog catalog) {
    return Elements.mapById(
        catalog.tables().stream().filter(Table::isVisible).toList(),
        table -> table.streamProperties().id());
  }

  private static SqlException createError(String description) {
    return SqlException.createUnsupported(description)
        .withField(SqlException.Field.HINT, "Commit the earlier statements first.");
  }
}
