package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Dependency;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Table;
import io.kindb.catalog.View;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.parser.Identifiers;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * Finds the {@link Dependency dependencies} that a draft of one database's catalog no longer has.
 */
final class DroppedDependencies {
  private final Catalog catalog;
  private final Map<QualifiedName, CatalogRelation> relationsByName = new HashMap<>();

  private DroppedDependencies(Catalog catalog) {
    this.catalog = catalog;
    CatalogRelation.streamRelations(catalog)
        .forEach(
            relation ->
                relationsByName.put(
                    CatalogRelation.qualifyName(relation.getNamespace(), relation.getName()),
                    relation));
  }

  /** Returns the description of one dropped dependency for each view that has any. */
  static SequencedMap<View, String> findAffectedViews(Catalog catalog) {
    var descriptionsByView = new LinkedHashMap<View, String>();
    List<View> views = catalog.streamObjects(View.class).toList();
    if (!views.isEmpty()) {
      var finder = new DroppedDependencies(catalog);
      views.forEach(
          view ->
              view.dependencies().stream()
                  .flatMap(dependency -> finder.describeIfDropped(view, dependency))
                  .findFirst()
                  .ifPresent(description -> descriptionsByView.put(view, description)));
    }
    return descriptionsByView;
  }

  private Stream<String> describeIfDropped(View view, Dependency dependency) {
    String name = Identifiers.quoteIdentifier(dependency.name());
    return switch (dependency.kind()) {
      case TYPE ->
          catalog.findUserType(
                      new NamespaceKey(view.namespace().databaseId(), dependency.schemaName()),
                      dependency.name())
                  == null
              ? Stream.of("type " + name)
              : Stream.empty();
      case RELATION ->
          switch (relationsByName.get(
              new QualifiedName(dependency.schemaName(), dependency.name()))) {
            case null -> Stream.of("relation " + name);
            case CatalogRelation.OfTable(Table table) ->
                dependency.columnIds().stream()
                    .map(table.columns()::get)
                    .filter(column -> !column.isVisible())
                    .map(column -> "column %s of table %s".formatted(column.name(), name));
            default -> Stream.empty();
          };
    };
  }
}
