package io.kindb.sql.system;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.NamespaceEntry;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Table;
import io.kindb.catalog.View;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ddl.CatalogRelation;
import io.kindb.sql.ddl.ObjectNames;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.SqlType;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code pg_class}: a user relation, or a system relation, which appears as a view.
 *
 * @param userRelation null for a system relation
 * @param systemColumns the columns of a system relation or a view
 */
record RelationEntry(
    long oid,
    Namespace namespace,
    String name,
    @Nullable CatalogRelation userRelation,
    List<VirtualColumn> systemColumns) {

  private static final CatalogIndex<RelationEntry> BY_OID =
      new CatalogIndex<>(RelationEntry::streamEntries, RelationEntry::oid);
  private static final CatalogIndex<RelationEntry> BY_NAME =
      new CatalogIndex<>(
          RelationEntry::streamEntries,
          entry -> new QualifiedName(entry.namespace.name(), entry.name));

  /** Returns the relations in the order in which names are searched. */
  static Stream<RelationEntry> streamEntries(Catalog catalog) {
    List<RelationDefinition<?>> definitions = SystemRelations.getDefinitions();
    var namespaces = new HashMap<NamespaceKey, Namespace>();
    catalog
        .streamObjects(NamespaceEntry.class)
        .forEach(entry -> namespaces.put(entry.key(), Namespace.describeEntry(entry)));
    return Stream.concat(
        IntStream.range(0, definitions.size())
            .mapToObj(index -> describeSystemRelation(definitions.get(index), index)),
        CatalogRelation.streamRelations(catalog)
            .map(
                relation ->
                    new RelationEntry(
                        Oids.getRelationOid(relation),
                        namespaces.computeIfAbsent(
                            relation.getNamespace(),
                            key -> Namespace.resolveNamespace(catalog, key)),
                        relation.getName(),
                        relation,
                        relation instanceof CatalogRelation.OfView(View view)
                            ? ViewCatalogs.listColumns(catalog, view)
                            : List.of())));
  }

  static @Nullable RelationEntry findByOid(EvaluationContext context, long oid) {
    return BY_OID.findObjects(context, oid).stream().findFirst().orElse(null);
  }

  static @Nullable RelationEntry findByName(EvaluationContext context, QualifiedName name) {
    Stream<String> schemaNames =
        name.schema() != null
            ? Stream.of(name.schema())
            : Stream.concat(
                Stream.of(Namespace.PG_CATALOG.name()),
                context.getNameScope().searchPath().stream());
    return schemaNames
        .flatMap(
            schemaName ->
                BY_NAME.findObjects(context, new QualifiedName(schemaName, name.name())).stream())
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the relation's name finds it without a schema. */
  boolean isVisible(EvaluationContext context) {
    int pathIndex = context.getNameScope().searchPath().indexOf(namespace.name());
    if (pathIndex <= 0) {
      return pathIndex == 0 || namespace.equals(Namespace.PG_CATALOG);
    }
    RelationEntry found = findByName(context, QualifiedName.of(name));
    return found != null && found.oid == oid;
  }

  /** Returns {@code relkind}. */
  String getKindCode() {
    return switch (userRelation) {
      case null -> "v";
      case CatalogRelation.OfView _ -> "v";
      case CatalogRelation.OfTable _ -> "r";
      case CatalogRelation.OfIndex _ -> "i";
      case CatalogRelation.OfSequence _ -> "S";
    };
  }

  boolean isTableOrView() {
    return userRelation == null || isTable() || userRelation instanceof CatalogRelation.OfView;
  }

  boolean isTable() {
    return userRelation instanceof CatalogRelation.OfTable;
  }

  /** Returns the name as SQL text, with its schema only if that is needed. */
  String formatName(EvaluationContext context) {
    return isVisible(context) ? Identifiers.quoteIdentifier(name) : formatQualifiedName();
  }

  String formatQualifiedName() {
    return Identifiers.quoteIdentifier(namespace.name()) + "." + Identifiers.quoteIdentifier(name);
  }

  List<AttributeEntry> listAttributes() {
    return switch (userRelation) {
      case null ->
          IntStream.range(0, systemColumns.size())
              .mapToObj(
                  index ->
                      new AttributeEntry(
                          this,
                          index + 1,
                          systemColumns.get(index).name(),
                          systemColumns.get(index).type(),
                          -1,
                          null))
              .toList();
      case CatalogRelation.OfTable(Table table) ->
          table.columns().stream()
              .filter(Column::isVisible)
              .map(
                  column ->
                      describeColumn(AttributeEntry.getNumber(table, column.id()), column, column))
              .toList();
      case CatalogRelation.OfIndex(Table table, Index index) -> listIndexAttributes(table, index);
      case CatalogRelation.OfSequence _ -> List.of();
      case CatalogRelation.OfView(View view) ->
          IntStream.range(0, systemColumns.size())
              .mapToObj(
                  index ->
                      new AttributeEntry(
                          this,
                          index + 1,
                          systemColumns.get(index).name(),
                          systemColumns.get(index).type(),
                          view.attributes().get(index).typeModifier(),
                          null))
              .toList();
    };
  }

  private List<AttributeEntry> listIndexAttributes(Table table, Index index) {
    List<Column> columns =
        Stream.concat(
                IndexSchema.listKeyColumns(table, index).stream(),
                index.includedColumnIds().stream().map(table.columns()::get))
            .toList();
    List<String> names =
        ObjectNames.deriveKeyNames(
            columns.stream()
                .map(
                    column ->
                        column.id() < table.columns().size()
                            ? new Expression.ColumnReference(null, column.name())
                            : SqlParser.parseExpression(column.name()))
                .toList());
    return IntStream.range(0, columns.size())
        .mapToObj(
            position ->
                describeColumn(
                    position + 1,
                    Column.createPlain(position, names.get(position), columns.get(position).type()),
                    null))
        .toList();
  }

  private AttributeEntry describeColumn(int number, Column column, @Nullable Column tableColumn) {
    return new AttributeEntry(
        this,
        number,
        column.name(),
        SqlType.of(column.type()),
        column.type().modifier(),
        tableColumn);
  }

  private static RelationEntry describeSystemRelation(RelationDefinition<?> definition, int index) {
    QualifiedName name = definition.getName();
    long oid = name.name().equals("pg_class") ? Oids.PG_CLASS : Oids.FIRST_SYSTEM_RELATION + index;
    Namespace namespace =
        Namespace.BUILT_IN.stream()
            .filter(candidate -> candidate.name().equals(name.schema()))
            .findFirst()
            .orElseThrow();
    return new RelationEntry(oid, namespace, name.name(), null, definition.getColumns());
  }
}
