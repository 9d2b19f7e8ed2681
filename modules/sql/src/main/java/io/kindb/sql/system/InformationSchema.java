package io.kindb.sql.system;

import static io.kindb.sql.type.SqlType.INTEGER;
import static io.kindb.sql.type.SqlType.NAME;
import static io.kindb.sql.type.SqlType.VARCHAR;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.Table;
import io.kindb.sql.ddl.CatalogConstraint;
import io.kindb.sql.ddl.CatalogConstraint.OfCheck;
import io.kindb.sql.ddl.CatalogConstraint.OfForeignKey;
import io.kindb.sql.ddl.DefinitionFormatter;
import io.kindb.sql.ddl.TableColumn;
import io.kindb.sql.expression.EvaluationContext;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Defines the SQL standard's views of schemas, tables, columns, sequences and constraints. */
final class InformationSchema {
  /** One column of a constraint. {@code table} is the table that has the column. */
  private record ColumnUsage(
      CatalogConstraint constraint, Table table, int columnId, int position) {}

  private InformationSchema() {}

  static List<RelationDefinition<?>> defineRelations() {
    return List.of(
        defineSchemata(),
        defineTables(),
        defineColumns(),
        defineSequences(),
        defineTableConstraints(),
        defineReferentialConstraints(),
        defineKeyColumnUsage(),
        defineConstraintColumnUsage());
  }

  private static RelationDefinition<?> defineSchemata() {
    return defineView("schemata", Namespace::streamNamespaces)
        .addContextColumn("catalog_name", NAME, EvaluationContext::getDatabaseName)
        .addColumn("schema_name", NAME, Namespace::getName)
        .addContextColumn("schema_owner", NAME, RoleCatalogs::getOwnerName);
  }

  private static RelationDefinition<?> defineTables() {
    return addTableName(defineView("tables", InformationSchema::streamTables), table -> table)
        .addColumn("table_type", VARCHAR, table -> table.isTable() ? "BASE TABLE" : "VIEW");
  }

  private static RelationDefinition<?> defineColumns() {
    return addTableName(
            defineView(
                "columns",
                catalog -> streamTables(catalog).flatMap(table -> table.listAttributes().stream())),
            AttributeEntry::relation)
        .addColumn("column_name", NAME, AttributeEntry::name)
        .addColumn("ordinal_position", INTEGER, AttributeEntry::number)
        .addComputedColumn(
            "column_default",
            VARCHAR,
            (column, context) ->
                column.findGeneration() == null
                    ? DefaultFormatter.formatDefault(column, context)
                    : null)
        .addColumn(
            "is_nullable",
            VARCHAR,
            column ->
                formatFlag(
                    !column.isNotNull()
                        && (column.findDomain() == null || !column.findDomain().notNull())))
        .addColumn("data_type", VARCHAR, column -> formatDataType(column.type()))
        .addColumn(
            "character_maximum_length",
            INTEGER,
            column -> TypeAttributes.findMaxLength(column.getModifiedType()))
        .addColumn(
            "numeric_precision",
            INTEGER,
            column -> TypeAttributes.findPrecision(column.getModifiedType()))
        .addColumn(
            "numeric_precision_radix",
            INTEGER,
            column -> TypeAttributes.findPrecisionRadix(column.getModifiedType()))
        .addColumn(
            "numeric_scale", INTEGER, column -> TypeAttributes.findScale(column.getModifiedType()))
        .addColumn(
            "datetime_precision",
            INTEGER,
            column -> TypeAttributes.findTimePrecision(column.getModifiedType()))
        .addComputedColumn(
            "udt_schema",
            NAME,
            (column, context) -> TypeCatalogs.getNamespace(column.type(), context).getName())
        .addColumn("udt_name", NAME, column -> column.type().getInternalName())
        .addColumn(
            "is_identity",
            VARCHAR,
            column -> formatFlag(column.getIdentity() != Column.Identity.NONE))
        .addColumn(
            "identity_generation",
            VARCHAR,
            column ->
                column.getIdentity() == Column.Identity.NONE
                    ? null
                    : column.getIdentity().name().replace('_', ' '))
        .addComputedColumn("identity_start", VARCHAR, describeIdentity(Sequence::start))
        .addComputedColumn("identity_increment", VARCHAR, describeIdentity(Sequence::increment))
        .addComputedColumn("identity_maximum", VARCHAR, describeIdentity(Sequence::maximum))
        .addComputedColumn("identity_minimum", VARCHAR, describeIdentity(Sequence::minimum))
        .addConstants(VARCHAR, formatFlag(false), "identity_cycle")
        .addColumn(
            "is_generated", VARCHAR, column -> column.findGeneration() == null ? "NEVER" : "ALWAYS")
        .addColumn(
            "generation_expression",
            VARCHAR,
            column -> column.findGeneration() == null ? null : column.findDefault())
        .addColumn(
            "domain_schema",
            NAME,
            column ->
                column.findDomain() == null
                    ? null
                    : column.findDomain().getNamespace().schemaName())
        .addColumn(
            "domain_name",
            NAME,
            column -> column.findDomain() == null ? null : column.findDomain().name());
  }

  /** Returns the accessor of a property of an identity column's sequence. */
  private static BiFunction<AttributeEntry, EvaluationContext, @Nullable Object> describeIdentity(
      Function<Sequence, Long> property) {
    return (attribute, context) -> {
      Column column = attribute.tableColumn();
      return column == null || column.identity() == Column.Identity.NONE
          ? null
          : context.getCatalog().sequences().stream()
              .filter(sequence -> sequence.id() == column.sequenceId())
              .map(property)
              .findFirst()
              .orElseThrow()
              .toString();
    };
  }

  private static RelationDefinition<?> defineSequences() {
    return addUserObjectName(
            defineView("sequences", InformationSchema::streamSequences),
            "sequence",
            Sequence::namespace,
            Sequence::name)
        .addColumn("data_type", VARCHAR, sequence -> sequence.dataType().getSqlName())
        .addColumn("start_value", VARCHAR, sequence -> Long.toString(sequence.start()))
        .addColumn("minimum_value", VARCHAR, sequence -> Long.toString(sequence.minimum()))
        .addColumn("maximum_value", VARCHAR, sequence -> Long.toString(sequence.maximum()))
        .addColumn("increment", VARCHAR, sequence -> Long.toString(sequence.increment()))
        .addConstants(VARCHAR, formatFlag(false), "cycle_option");
  }

  private static RelationDefinition<?> defineTableConstraints() {
    var view =
        addUserObjectName(
            defineView("table_constraints", InformationSchema::streamStandardConstraints),
            "constraint",
            constraint -> constraint.table().namespace(),
            CatalogConstraint::getName);
    return addUserObjectName(
            view,
            "table",
            constraint -> constraint.table().namespace(),
            constraint -> constraint.table().name())
        .addColumn("constraint_type", VARCHAR, DefinitionFormatter::getConstraintKeyword)
        .addColumn(
            "is_deferrable",
            VARCHAR,
            constraint -> formatFlag(constraint.getTiming() != ForeignKey.Timing.NOT_DEFERRABLE))
        .addColumn(
            "initially_deferred",
            VARCHAR,
            constraint ->
                formatFlag(constraint.getTiming() == ForeignKey.Timing.INITIALLY_DEFERRED));
  }

  private static RelationDefinition<?> defineReferentialConstraints() {
    var view =
        addUserObjectName(
            defineView("referential_constraints", InformationSchema::streamForeignKeys),
            "constraint",
            key -> key.table().namespace(),
            OfForeignKey::getName);
    return addUserObjectName(
            view,
            "unique_constraint",
            key -> key.parent().namespace(),
            key ->
                key.key().referencesPrimaryKey()
                    ? key.parent().primaryKeyName()
                    : key.parent().getIndex(key.key().parentIndexId()).name())
        .addColumn("match_option", VARCHAR, key -> key.key().matchFull() ? "FULL" : "NONE")
        .addColumn(
            "update_rule", VARCHAR, key -> DefinitionFormatter.formatAction(key.key().onUpdate()))
        .addColumn(
            "delete_rule", VARCHAR, key -> DefinitionFormatter.formatAction(key.key().onDelete()));
  }

  private static RelationDefinition<?> defineKeyColumnUsage() {
    return defineColumnUsage(
            "key_column_usage",
            constraint ->
                constraint instanceof OfCheck ? Stream.empty() : streamOwnColumns(constraint))
        .addColumn("ordinal_position", INTEGER, ColumnUsage::position)
        .addColumn(
            "position_in_unique_constraint",
            INTEGER,
            usage -> usage.constraint() instanceof OfForeignKey ? usage.position() : null);
  }

  private static RelationDefinition<?> defineConstraintColumnUsage() {
    return defineColumnUsage(
        "constraint_column_usage",
        constraint ->
            constraint instanceof OfForeignKey key
                ? streamUsages(key, key.parent(), key.key().parentColumnIds())
                : streamOwnColumns(constraint));
  }

  private static RelationDefinition<ColumnUsage> defineColumnUsage(
      String name, Function<CatalogConstraint, Stream<ColumnUsage>> usages) {
    var view =
        addUserObjectName(
            defineView(name, catalog -> streamStandardConstraints(catalog).flatMap(usages)),
            "constraint",
            usage -> usage.constraint().table().namespace(),
            usage -> usage.constraint().getName());
    return addUserObjectName(
            view, "table", usage -> usage.table().namespace(), usage -> usage.table().name())
        .addColumn(
            "column_name", NAME, usage -> usage.table().columns().get(usage.columnId()).name());
  }

  static <R> RelationDefinition<R> defineView(String name, Function<Catalog, Stream<R>> objects) {
    return RelationDefinition.defineCatalog(Namespace.INFORMATION_SCHEMA, name, objects);
  }

  private static <R> RelationDefinition<R> addTableName(
      RelationDefinition<R> view, Function<R, RelationEntry> table) {
    return view.addContextColumn("table_catalog", NAME, EvaluationContext::getDatabaseName)
        .addColumn("table_schema", NAME, row -> table.apply(row).namespace().getName())
        .addColumn("table_name", NAME, row -> table.apply(row).name());
  }

  /** Adds the columns {@code prefix_catalog}, {@code prefix_schema} and {@code prefix_name}. */
  static <R> RelationDefinition<R> addUserObjectName(
      RelationDefinition<R> view,
      String prefix,
      Function<R, NamespaceKey> namespace,
      Function<R, String> name) {
    return view.addContextColumn(prefix + "_catalog", NAME, EvaluationContext::getDatabaseName)
        .addColumn(prefix + "_schema", NAME, row -> namespace.apply(row).schemaName())
        .addColumn(prefix + "_name", NAME, name::apply);
  }

  private static Stream<RelationEntry> streamTables(Catalog catalog) {
    return RelationEntry.streamEntries(catalog).filter(RelationEntry::isTableOrView);
  }

  /** As in PostgreSQL, omits the sequences of identity columns. */
  private static Stream<Sequence> streamSequences(Catalog catalog) {
    return catalog.sequences().stream()
        .filter(
            sequence -> {
              TableColumn owner = TableColumn.findOwner(catalog, sequence.id());
              return owner == null || owner.column().identity() == Column.Identity.NONE;
            });
  }

  private static Stream<OfForeignKey> streamForeignKeys(Catalog catalog) {
    return CatalogConstraint.streamConstraints(catalog)
        .filter(OfForeignKey.class::isInstance)
        .map(OfForeignKey.class::cast);
  }

  private static Stream<CatalogConstraint> streamStandardConstraints(Catalog catalog) {
    return CatalogConstraint.streamConstraints(catalog)
        .filter(constraint -> !constraint.isExclusion());
  }

  private static Stream<ColumnUsage> streamOwnColumns(CatalogConstraint constraint) {
    return streamUsages(
        constraint, constraint.table(), ConstraintCatalogs.listColumnIds(constraint));
  }

  private static Stream<ColumnUsage> streamUsages(
      CatalogConstraint constraint, Table table, List<Integer> columnIds) {
    return IntStream.range(0, columnIds.size())
        .mapToObj(index -> new ColumnUsage(constraint, table, columnIds.get(index), index + 1));
  }

  private static String formatDataType(SqlType type) {
    return switch (type.getKind()) {
      case ARRAY -> "ARRAY";
      case ENUM -> "USER-DEFINED";
      default -> type.getSqlName();
    };
  }

  private static String formatFlag(boolean flag) {
    return flag ? "YES" : "NO";
  }
}
