package io.kindb.sql.ddl;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Index;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.View;
import io.kindb.sql.ast.DdlCommand.RelationKind;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.parser.Identifiers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table, index, sequence or view that statements can name. All share one namespace. */
public sealed interface CatalogRelation {

  String getName();

  RelationKind getKind();

  default NamespaceKey getNamespace() {
    return switch (this) {
      case OfTable(Table table) -> table.namespace();
      case OfIndex index -> index.table().namespace();
      case OfSequence(Sequence sequence) -> sequence.namespace();
      case OfView(View view) -> view.namespace();
    };
  }

  /** For a table or a view: returns the name of the column of {@link Dependency#columnIds}. */
  default String getColumnName(int columnId) {
    return this instanceof OfView(View view)
        ? view.attributes().get(columnId).name()
        : ((OfTable) this).table.columns().get(columnId).name();
  }

  /** A view. */
  record OfView(View view) implements CatalogRelation {
    @Override
    public String getName() {
      return view.name();
    }

    @Override
    public RelationKind getKind() {
      return RelationKind.VIEW;
    }
  }

  static CatalogRelation getTableOrView(Catalog catalog, int relationId) {
    return Stream.<CatalogRelation>concat(
            catalog.tables().stream().filter(table -> table.id() == relationId).map(OfTable::new),
            catalog
                .streamObjects(View.class)
                .filter(view -> view.id() == relationId)
                .map(OfView::new))
        .findFirst()
        .orElseThrow();
  }

  /** A table. */
  record OfTable(Table table) implements CatalogRelation {
    @Override
    public String getName() {
      return table.name();
    }

    @Override
    public RelationKind getKind() {
      return RelationKind.TABLE;
    }
  }

  /** A named index. The primary key appears as a UNIQUE index that has its table's id. */
  record OfIndex(Table table, Index index) implements CatalogRelation {
    public boolean isPrimaryKey() {
      return index.id() == table.id();
    }

    @Override
    public String getName() {
      return index.name();
    }

    @Override
    public RelationKind getKind() {
      return RelationKind.INDEX;
    }
  }

  /** A sequence. */
  record OfSequence(Sequence sequence) implements CatalogRelation {
    @Override
    public String getName() {
      return sequence.name();
    }

    @Override
    public RelationKind getKind() {
      return RelationKind.SEQUENCE;
    }
  }

  static Stream<CatalogRelation> streamRelations(Catalog catalog) {
    return Stream.concat(
        streamTables(catalog)
            .flatMap(table -> Stream.concat(Stream.of(new OfTable(table)), streamIndexes(table))),
        Stream.concat(
            catalog.sequences().stream().map(OfSequence::new),
            catalog.streamObjects(View.class).map(OfView::new)));
  }

  static Stream<Table> streamTables(Catalog catalog) {
    return catalog.tables().stream().filter(Table::isVisible);
  }

  /** Returns the table's declared primary key, if it has one, and then its named indexes. */
  static Stream<OfIndex> streamIndexes(Table table) {
    return Stream.concat(Stream.of(describePrimaryKey(table)), table.indexes().stream())
        .filter(index -> !index.name().isEmpty() && index.state() == ElementState.PUBLIC)
        .map(index -> new OfIndex(table, index));
  }

  /** Returns the primary key as an index that has its table's id. */
  static Index describePrimaryKey(Table table) {
    return new Index(
        table.id(),
        table.primaryKeyName(),
        Index.Kind.UNIQUE,
        table.primaryKeyColumnIds(),
        true,
        ElementState.PUBLIC);
  }

  static @Nullable CatalogRelation findRelation(
      Catalog catalog, NameScope scope, QualifiedName name) {
    return scope.findObject(
        name.schema(),
        namespace ->
            streamRelations(catalog)
                .filter(
                    relation ->
                        relation.getName().equals(name.name())
                            && relation.getNamespace().equals(namespace))
                .findFirst()
                .orElse(null));
  }

  static QualifiedName qualifyName(NamespaceKey namespace, String name) {
    return new QualifiedName(namespace.schemaName(), name);
  }

  /** Returns the name as SQL text, with its schema unless that is {@code public}. */
  static String formatName(NamespaceKey namespace, String name) {
    return (namespace.isPublic() ? "" : Identifiers.quoteIdentifier(namespace.schemaName()) + ".")
        + Identifiers.quoteIdentifier(name);
  }

  static SqlException createUndefinedError(QualifiedName name) {
    return new SqlException(
        SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name));
  }
}
