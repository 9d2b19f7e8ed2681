package io.kindb.catalog;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A {@link Catalog} compiled for lookups by id and name. Immutable and shared between threads. */
public final class Schema {
  private record TableName(NamespaceKey namespace, String name) {}

  private record DerivationKey(int databaseId, Function<Catalog, ?> derivation) {}

  private final Map<DerivationKey, Object> derivedValues = new ConcurrentHashMap<>(0);
  private final Catalog catalog;
  private final int partitionCount;
  private final IndexExpressions.Compiler compiler;
  private final Map<Integer, TableSchema> tablesById;
  private final Map<TableName, TableSchema> publicTablesByName;
  private final Map<Integer, Catalog> catalogsByDatabaseId;
  private final Map<Integer, Edge> edgesById;
  private final Set<Integer> unscannedIndexIds;
  private final List<Integer> exclusiveTableIds;
  private final Set<Integer> orderedIndexIds;
  private final List<Publication> publications;
  private final List<TableSchema> tablesWithUnpublishedColumns;

  /** Creates a schema that cannot compute the entries of partial and expression indexes. */
  public Schema(Catalog catalog, int partitionCount) {
    this(catalog, partitionCount, IndexExpressions.Compiler.UNAVAILABLE, Set.of());
  }

  /**
   * {@code netEffectTableIds} are the tables for which {@link TableSchema#checksNetEffect} holds.
   */
  public Schema(
      Catalog catalog,
      int partitionCount,
      IndexExpressions.Compiler compiler,
      Set<Integer> netEffectTableIds) {
    this.compiler = compiler;
    this.catalog = catalog;
    exclusiveTableIds = CopyMark.getMark(catalog).exclusiveTableIds();
    orderedIndexIds =
        catalog.tables().stream()
            .flatMap(table -> table.indexes().stream())
            .filter(index -> index.kind() == Index.Kind.ORDERED)
            .map(Index::id)
            .collect(Collectors.toSet());
    publications = catalog.streamObjects(Publication.class).toList();
    this.partitionCount = partitionCount;
    tablesById = new LinkedHashMap<>();
    publicTablesByName = new HashMap<>();
    catalogsByDatabaseId = new HashMap<>();
    edgesById = new HashMap<>();
    unscannedIndexIds = Set.of();
    catalog
        .streamDatabases()
        .forEach(
            database ->
                catalogsByDatabaseId.put(database.id(), catalog.selectDatabase(database.id())));
    boolean hasTriggers = catalog.tables().stream().anyMatch(table -> !table.triggers().isEmpty());
    for (Table table : catalog.tables()) {
      var tableSchema = new TableSchema(table, partitionCount, compiler);
      tableSchema.checksNetEffect = netEffectTableIds.contains(table.id());
      tableSchema.belongsToSchemaWithTriggers = hasTriggers;
      tablesById.put(table.id(), tableSchema);
      if (table.isVisible()) {
        publicTablesByName.put(new TableName(table.namespace(), table.name()), tableSchema);
      }
    }
    tablesWithUnpublishedColumns =
        tablesById.values().stream().filter(TableSchema::hasUnpublishedColumn).toList();
    for (ForeignKey key : catalog.foreignKeys()) {
      edgesById.put(
          key.id(), new Edge(key, getTable(key.childTableId()), getTable(key.parentTableId())));
    }
    for (TableSchema table : getTables()) {
      table.hasMutableCheck =
          table.parentEdges.stream()
                  .anyMatch(edge -> edge.getForeignKey().onDelete() == ReferentialAction.SET_NULL)
              && table.getTable().checks().stream()
                  .anyMatch(
                      check ->
                          check.state() == ElementState.PUBLIC
                              && !compiler.isImmutable(table.getTable(), check));
    }
    for (TableSchema table :
        findTablesThatReach(
            edge -> edge.getDeleteBehavior().isBlocking() || edge.mayViolateCheck())) {
      table.reachesBlockingEdge = true;
    }
    for (TableSchema table :
        findTablesThatReach(
            edge ->
                edge.getForeignKey().previousBehavior() != null
                    || edge.getChild().getTable().state() == ElementState.LOCKED)) {
      table.reachesChangingEdge = true;
    }
  }

  private Schema(Schema original, Set<Integer> unscannedIndexIds) {
    compiler = original.compiler;
    catalog = original.catalog;
    exclusiveTableIds = original.exclusiveTableIds;
    orderedIndexIds = original.orderedIndexIds;
    publications = original.publications;
    tablesWithUnpublishedColumns = original.tablesWithUnpublishedColumns;
    partitionCount = original.partitionCount;
    tablesById = original.tablesById;
    publicTablesByName = original.publicTablesByName;
    catalogsByDatabaseId = original.catalogsByDatabaseId;
    edgesById = original.edgesById;
    this.unscannedIndexIds = unscannedIndexIds;
  }

  /**
   * Returns this schema for a plan that scans only the indexes that are public in {@code earlier}.
   * A table that has lost one of those is exempt, since its plan could become a full scan.
   */
  public Schema restrictScansTo(Schema earlier) {
    var newIndexIds = new HashSet<Integer>();
    for (TableSchema table : getTables()) {
      Set<Integer> indexIds = collectPublicIndexIds(table);
      Set<Integer> earlierIds =
          collectPublicIndexIds(earlier.tablesById.getOrDefault(table.getId(), table));
      if (indexIds.containsAll(earlierIds)) {
        indexIds.stream().filter(id -> !earlierIds.contains(id)).forEach(newIndexIds::add);
      }
    }
    return newIndexIds.isEmpty() ? this : new Schema(this, newIndexIds);
  }

  private static Set<Integer> collectPublicIndexIds(TableSchema table) {
    return table.getTable().indexes().stream()
        .filter(index -> index.state() == ElementState.PUBLIC)
        .map(Index::id)
        .collect(Collectors.toSet());
  }

  /** Returns whether a plan may read rows through {@code index}. */
  public boolean canScanIndex(Index index) {
    return index.state() == ElementState.PUBLIC && !unscannedIndexIds.contains(index.id());
  }

  /** Returns the schema of {@code other}, another catalog of the same cluster. */
  public Schema compileCatalog(Catalog other, Set<Integer> netEffectTableIds) {
    return new Schema(other, partitionCount, compiler, netEffectTableIds);
  }

  /** See {@link CopyMark#exclusiveTableIds}. */
  public List<Integer> listExclusiveTableIds() {
    return exclusiveTableIds;
  }

  public List<TableSchema> listTablesWithUnpublishedColumns() {
    return tablesWithUnpublishedColumns;
  }

  /** Returns the publications of all databases. */
  public List<Publication> listPublications() {
    return publications;
  }

  public boolean isPublished(TableSchema table) {
    for (Publication publication : publications) {
      if (publication.includesTable(table.getTable())) {
        return true;
      }
    }
    return false;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns the result of {@link Catalog#selectDatabase}. */
  public Catalog getCatalog(int databaseId) {
    Catalog selected = catalogsByDatabaseId.get(databaseId);
    return selected != null ? selected : catalog.selectDatabase(databaseId);
  }

  /** Returns the result of {@code derivation} for one database, and keeps it. Thread-safe. */
  @SuppressWarnings("unchecked") // The key's derivation has computed the value.
  public <T> T deriveValue(int databaseId, Function<Catalog, T> derivation) {
    return (T)
        derivedValues.computeIfAbsent(
            new DerivationKey(databaseId, derivation),
            _ -> derivation.apply(getCatalog(databaseId)));
  }

  public long getVersion() {
    return catalog.version();
  }

  /** Partition ids run from 1 to this count. */
  public Set<Integer> getOrderedIndexIds() {
    return orderedIndexIds;
  }

  public int getPartitionCount() {
    return partitionCount;
  }

  /** Returns the tables in every state, ordered by id. */
  public Collection<TableSchema> getTables() {
    return tablesById.values();
  }

  /** Returns whether {@link Edge#mayHaveOrphansOutsideCascades} holds for any foreign key. */
  public boolean mayHaveOrphansOutsideCascades() {
    return getTables().stream()
        .flatMap(table -> table.getParentEdges().stream())
        .anyMatch(Edge::mayHaveOrphansOutsideCascades);
  }

  public TableSchema getTable(int tableId) {
    return requireNonNull(findTable(tableId), "unknown tableId");
  }

  public @Nullable TableSchema findTable(int tableId) {
    return tablesById.get(tableId);
  }

  /** Returns the visible table named {@code name} in the default namespace. */
  public @Nullable TableSchema findTable(String name) {
    return findTable(NamespaceKey.DEFAULT, name);
  }

  public @Nullable TableSchema findTable(NamespaceKey namespace, String name) {
    return publicTablesByName.get(new TableName(namespace, name));
  }

  /** Returns the visible table that has the name of {@code table}. */
  public @Nullable TableSchema findByNameOf(Table table) {
    return findTable(table.namespace(), table.name());
  }

  public Edge getEdge(int foreignKeyId) {
    return requireNonNull(findEdge(foreignKeyId), "unknown foreignKeyId");
  }

  public @Nullable Edge findEdge(int foreignKeyId) {
    return edgesById.get(foreignKeyId);
  }

  /** Returns the tables from which a delete can reach an edge that satisfies {@code predicate}. */
  private Set<TableSchema> findTablesThatReach(Predicate<Edge> predicate) {
    var reached = new LinkedHashSet<TableSchema>();
    var queue = new ArrayDeque<TableSchema>();
    getTables().stream()
        .filter(table -> table.childEdges.stream().anyMatch(predicate))
        .forEach(queue::add);
    while (!queue.isEmpty()) {
      TableSchema table = queue.remove();
      if (reached.add(table)) {
        table.parentEdges.stream()
            .filter(edge -> edge.getDeleteBehavior() == DeleteBehavior.CASCADE)
            .forEach(edge -> queue.add(edge.getParent()));
      }
    }
    return reached;
  }
}
