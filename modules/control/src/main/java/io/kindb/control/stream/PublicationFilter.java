package io.kindb.control.stream;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Publication;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What the publications of a consumer select in one catalog version. */
final class PublicationFilter {
  private final List<Integer> publicationIds = new ArrayList<>();
  private final List<String> missingNames = new ArrayList<>(0);
  private final Map<Integer, Set<Publication.Operation>> operationsByTableId = new HashMap<>();

  /**
   * A name that {@code catalog} lacks stands for the publication that it had in {@code
   * latestCatalog}, so a rename loses nothing. Both have only the consumer's database.
   */
  PublicationFilter(Catalog catalog, List<String> names, Catalog latestCatalog) {
    for (String name : names) {
      catalog
          .findObject(Publication.class, name)
          .or(
              () ->
                  latestCatalog
                      .findObject(Publication.class, name)
                      .flatMap(
                          latest ->
                              catalog
                                  .streamObjects(Publication.class)
                                  .filter(publication -> publication.id() == latest.id())
                                  .findFirst()))
          .ifPresentOrElse(
              publication -> addPublication(catalog, publication), () -> missingNames.add(name));
    }
  }

  /**
   * Fails if a publication is missing, since nothing then tells which changes its consumer needs.
   */
  void checkComplete() {
    if (!missingNames.isEmpty()) {
      throw Publication.createUndefinedError(missingNames.getFirst());
    }
  }

  boolean includesTable(TableSchema table) {
    return operationsByTableId.containsKey(table.getId());
  }

  boolean isPublished(TableSchema table, Publication.Operation operation) {
    return operationsByTableId.getOrDefault(table.getId(), Set.of()).contains(operation);
  }

  boolean includesAny(List<Integer> otherPublicationIds) {
    return otherPublicationIds.stream().anyMatch(publicationIds::contains);
  }

  private void addPublication(Catalog catalog, Publication publication) {
    publicationIds.add(publication.id());
    for (Table table : catalog.tables()) {
      if (publication.includesTable(table)) {
        operationsByTableId
            .computeIfAbsent(table.id(), _ -> EnumSet.noneOf(Publication.Operation.class))
            .addAll(publication.operations());
      }
    }
  }
}
