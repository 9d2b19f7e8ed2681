package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CatalogObject;
import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.NameScope;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.RowConversion;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.control.SchemaChange;
import io.kindb.runtime.ClusterFeature;
import io.kindb.sql.ast.DdlCommand.RelationKind;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.type.PostgresList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The catalog that a statement is building from {@code base}, and the statement's notices. */
final class CatalogDraft {
  static final Set<String> SYSTEM_SCHEMAS = Set.of("pg_catalog", "information_schema", "kindb");

  private Predicate<ClusterFeature> isFeatureActive = _ -> true;
  private final Catalog base;
  private final NameScope scope;
  private final Consumer<SqlException> noticeConsumer;
  private final SortedMap<Integer, Table> tables = new TreeMap<>();
  private final SortedMap<Integer, ForeignKey> foreignKeys = new TreeMap<>();
  private final SortedMap<Integer, Sequence> sequences = new TreeMap<>();
  private final SortedMap<Integer, CatalogObject> objects = new TreeMap<>();
  private final SortedSet<Integer> truncatedTableIds = new TreeSet<>();
  private final SortedSet<Integer> lockedTableIds = new TreeSet<>();
  private final SortedSet<Integer> exclusiveTableIds = new TreeSet<>();
  private final SortedSet<Integer> namedTableIds = new TreeSet<>();
  private final SortedMap<Integer, RowConversion> conversionsByTableId = new TreeMap<>();
  private int nextId;

  CatalogDraft(Catalog base, NameScope scope, Consumer<SqlException> noticeConsumer) {
    this.scope = scope;
    this.base = base;
    this.noticeConsumer = noticeConsumer;
    nextId = base.nextId();
    base.tables().forEach(this::putTable);
    base.foreignKeys().forEach(this::putForeignKey);
    base.sequences().forEach(this::putSequence);
    base.objects().forEach(this::putObject);
  }

  boolean isFeatureActive(ClusterFeature feature) {
    return isFeatureActive.test(feature);
  }

  /** Restricts the draft to the features that {@code isActive} accepts. */
  void setFeatureCheck(Predicate<ClusterFeature> isActive) {
    isFeatureActive = isActive;
  }

  /** Throws 0A000, naming {@code subject}, unless every node supports {@code feature}. */
  void checkFeature(ClusterFeature feature, String subject) {
    if (!isFeatureActive.test(feature)) {
      throw SqlException.createUnsupported(subject + " before the cluster's upgrade is finished");
    }
  }

  Catalog getBase() {
    return base;
  }

  NameScope getScope() {
    return scope;
  }

  /** Returns a snapshot of the session's database, which later edits do not affect. */
  Catalog getCatalog() {
    return getClusterCatalog().selectDatabase(scope.databaseId());
  }

  Catalog getClusterCatalog() {
    return new Catalog(
        base.version(),
        nextId,
        List.copyOf(tables.values()),
        getForeignKeys(),
        List.copyOf(sequences.values()),
        List.copyOf(objects.values()));
  }

  SchemaChange buildChange() {
    preserveOids();
    return new SchemaChange(
        getClusterCatalog(),
        List.copyOf(truncatedTableIds),
        new TreeMap<>(conversionsByTableId),
        List.copyOf(lockedTableIds),
        List.copyOf(exclusiveTableIds),
        List.copyOf(namedTableIds));
  }

  /** A table with new storage gets a new id, so it must store its OID. */
  private void preserveOids() {
    for (Table old : base.tables()) {
      Table table = tables.get(old.id());
      if (table != null
          && (truncatedTableIds.contains(old.id())
              || conversionsByTableId.containsKey(old.id())
              || !table.primaryKeyColumnIds().equals(old.primaryKeyColumnIds()))) {
        putTable(table.withStreamProperties(table.streamProperties()));
      }
    }
  }

  int allocateId() {
    return nextId++;
  }

  Table getTable(int tableId) {
    return requireNonNull(tables.get(tableId), "unknown tableId");
  }

  @Nullable Table findTable(int tableId) {
    return tables.get(tableId);
  }

  void putTable(Table table) {
    tables.put(table.id(), table);
  }

  void editTable(int tableId, Consumer<TableBuilder> edit) {
    var builder = new TableBuilder(getTable(tableId));
    edit.accept(builder);
    putTable(builder.buildTable());
  }

  void editColumn(int tableId, int columnId, Consumer<ColumnBuilder> edit) {
    var builder = new ColumnBuilder(getTable(tableId).columns().get(columnId));
    edit.accept(builder);
    editTable(tableId, table -> table.columns.set(columnId, builder.buildColumn()));
  }

  void removeTable(int tableId) {
    tables.remove(tableId);
  }

  /** Marks the table for truncation, and returns false if it was marked already. */
  boolean truncateTable(int tableId) {
    return truncatedTableIds.add(tableId);
  }

  void lockTableExclusively(int tableId) {
    lockTable(tableId);
    exclusiveTableIds.add(tableId);
  }

  void lockTable(int tableId) {
    lockedTableIds.add(tableId);
  }

  void putConversion(int tableId, RowConversion conversion) {
    conversionsByTableId.put(tableId, conversion);
  }

  List<ForeignKey> getForeignKeys() {
    return List.copyOf(foreignKeys.values());
  }

  void putForeignKey(ForeignKey key) {
    foreignKeys.put(key.id(), key);
  }

  void removeForeignKeys(Predicate<ForeignKey> condition) {
    foreignKeys.values().removeIf(condition);
  }

  Sequence getSequence(int sequenceId) {
    return requireNonNull(sequences.get(sequenceId), "unknown sequenceId");
  }

  void putSequence(Sequence sequence) {
    sequences.put(sequence.id(), sequence);
  }

  void removeSequence(int sequenceId) {
    sequences.remove(sequenceId);
  }

  void putObject(CatalogObject object) {
    objects.put(object.id(), object);
  }

  void removeObject(int objectId) {
    objects.remove(objectId);
  }

  List<EnumType> getEnumTypes() {
    return getCatalog().listEnumTypes();
  }

  /**
   * Throws 42710 if a type has {@code name}. As in PostgreSQL, each table has a type of its name.
   */
  void claimTypeName(QualifiedName name) {
    CatalogRelation relation = findRelation(name);
    if (UserTypes.findType(getClusterCatalog(), scope, name) != null
        || relation instanceof CatalogRelation.OfTable
        || relation instanceof CatalogRelation.OfView) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT, "type \"%s\" already exists".formatted(name.name()));
    }
  }

  @Nullable CatalogRelation findRelation(QualifiedName name) {
    return CatalogRelation.findRelation(getClusterCatalog(), scope, name);
  }

  /** Returns the relation. If it is absent, throws 42P01 or, under IF EXISTS, returns null. */
  @Nullable CatalogRelation resolveRelation(QualifiedName name, boolean ifExists) {
    CatalogRelation relation = findRelation(name);
    switch (relation) {
      case null -> skipMissingObject(name, ifExists, CatalogRelation.createUndefinedError(name));
      case CatalogRelation.OfTable(Table table) -> namedTableIds.add(table.id());
      case CatalogRelation.OfIndex index -> namedTableIds.add(index.table().id());
      case CatalogRelation.OfSequence _, CatalogRelation.OfView _ -> {}
    }
    return relation;
  }

  Table resolveTable(QualifiedName name) {
    return requireTable(requireNonNull(resolveRelation(name, false)));
  }

  Sequence resolveSequence(QualifiedName name) {
    CatalogRelation relation = requireNonNull(resolveRelation(name, false));
    if (relation instanceof CatalogRelation.OfSequence(Sequence sequence)) {
      return sequence;
    }
    throw createWrongKindError(relation, RelationKind.SEQUENCE);
  }

  /** Returns the schema in which an object that a statement names {@code name} is created. */
  NamespaceKey resolveNewNamespace(QualifiedName name) {
    checkDatabaseWritable();
    String schemaName =
        name.schema() != null
            ? name.schema()
            : scope.listExistingSchemas(getClusterCatalog()).stream()
                .findFirst()
                .orElseThrow(
                    () ->
                        new SqlException(
                            SqlState.INVALID_SCHEMA_NAME,
                            "no schema has been selected to create in"));
    if (schemaName.equals("pg_temp")) {
      throw SqlException.createUnsupported("a temporary object");
    }
    SqlException schemaError = findSchemaError(new QualifiedName(schemaName, name.name()));
    if (schemaError != null) {
      throw schemaError;
    }
    return scope.getNamespace(schemaName);
  }

  void checkDatabaseWritable() {
    if (scope.databaseId() == DatabaseEntry.MAINTENANCE.id()) {
      throw SqlException.createUnsupported(
              "an object in the database " + DatabaseEntry.MAINTENANCE.name())
          .withField(
              SqlException.Field.HINT,
              "Connect to the database " + DatabaseEntry.DEFAULT.name() + ", or create another.");
    }
    if (base.streamDatabases().noneMatch(database -> database.id() == scope.databaseId())) {
      throw new SqlException(
          SqlState.INVALID_CATALOG_NAME, "the session's database has been dropped");
    }
  }

  /**
   * Returns whether a relation can be created as {@code relationName}, or throws unless IF NOT
   * EXISTS.
   */
  boolean claimRelationName(NamespaceKey namespace, String relationName, boolean ifNotExists) {
    QualifiedName name = CatalogRelation.qualifyName(namespace, relationName);
    boolean available = findRelation(name) == null;
    if (!available) {
      skipOrThrow(
          ifNotExists,
          new SqlException(
              SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(name.name())));
    }
    return available;
  }

  /** Like {@link #skipOrThrow}, but reports the name's schema instead if that is the cause. */
  void skipMissingObject(QualifiedName name, boolean ifExists, SqlException error) {
    if (name.schema() == null && PostgresList.RELATIONS.containsName("pg_catalog." + name.name())) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: \"%s\" is a system catalog".formatted(name.name()));
    }
    skipOrThrow(ifExists, Objects.requireNonNullElse(findSchemaError(name), error));
  }

  /** Throws {@code error} or, under IF [NOT] EXISTS, reports it as a notice. */
  void skipOrThrow(boolean skip, SqlException error) {
    if (!skip) {
      throw error;
    }
    SqlState sqlState =
        switch (error.getSqlState()) {
          case DUPLICATE_TABLE, DUPLICATE_COLUMN, DUPLICATE_SCHEMA -> error.getSqlState();
          default -> SqlState.SUCCESSFUL_COMPLETION;
        };
    noticeConsumer.accept(new SqlException(sqlState, error.getMessage() + ", skipping"));
  }

  void addNotice(SqlException notice) {
    noticeConsumer.accept(notice);
  }

  static Table requireTable(CatalogRelation relation) {
    if (relation instanceof CatalogRelation.OfTable(Table table)) {
      return table;
    }
    throw createWrongKindError(relation, RelationKind.TABLE);
  }

  static SqlException createWrongKindError(CatalogRelation relation, RelationKind expectedKind) {
    String article = expectedKind == RelationKind.INDEX ? "an" : "a";
    return new SqlException(
        SqlState.WRONG_OBJECT_TYPE,
        "\"%s\" is not %s %s"
            .formatted(relation.getName(), article, expectedKind.name().toLowerCase(Locale.ROOT)));
  }

  private @Nullable SqlException findSchemaError(QualifiedName name) {
    String schema = name.schema();
    if (schema == null || getClusterCatalog().hasNamespace(scope.getNamespace(schema))) {
      return null;
    }
    return SYSTEM_SCHEMAS.contains(schema)
        ? new SqlException(
            SqlState.INSUFFICIENT_PRIVILEGE, "permission denied for schema " + schema)
        : new SqlException(
            SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist".formatted(schema));
  }
}
