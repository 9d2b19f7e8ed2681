package io.kindb.catalog;

import io.kindb.runtime.Since;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One immutable version of the schema with all its constraints. Lists are ordered by id.
 *
 * @param nextId the id of the next table, index, constraint, sequence or object
 * @param transitional whether the version lies between a change's point of no return and its
 *     target. It may then show old and new elements together, cascades may still follow the old
 *     ones, and a block's rows may precede its schema.
 */
public record Catalog(
    long version,
    int nextId,
    List<Table> tables,
    List<ForeignKey> foreignKeys,
    List<Sequence> sequences,
    @Since(2) boolean transitional,
    @Since(3) List<CatalogObject> objects) {

  /** The catalog of a new cluster. Ids below {@code nextId} are reserved for system relations. */
  public static final Catalog INITIAL =
      new Catalog(1, 16_384, List.of(), List.of(), List.of(), List.of());

  /** Creates a version that is not transitional. */
  public Catalog(
      long version,
      int nextId,
      List<Table> tables,
      List<ForeignKey> foreignKeys,
      List<Sequence> sequences,
      List<CatalogObject> objects) {
    this(version, nextId, tables, foreignKeys, sequences, false, objects);
  }

  public Catalog withTransitional(boolean isTransitional) {
    return new Catalog(version, nextId, tables, foreignKeys, sequences, isTransitional, objects);
  }

  public Catalog withVersion(long newVersion) {
    return new Catalog(newVersion, nextId, tables, foreignKeys, sequences, objects);
  }

  public Catalog withObjects(List<CatalogObject> newObjects) {
    return new Catalog(version, nextId, tables, foreignKeys, sequences, transitional, newObjects);
  }

  public Stream<DatabaseEntry> streamDatabases() {
    return Stream.concat(DatabaseEntry.BUILT_IN.stream(), streamObjects(DatabaseEntry.class));
  }

  public Optional<DatabaseEntry> findDatabase(String name) {
    return streamDatabases().filter(database -> database.name().equals(name)).findFirst();
  }

  public Optional<NamespaceEntry> findNamespaceEntry(NamespaceKey key) {
    return streamObjects(NamespaceEntry.class).filter(entry -> entry.key().equals(key)).findFirst();
  }

  public boolean hasNamespace(NamespaceKey key) {
    return findNamespaceEntry(key).map(entry -> !entry.dropped()).orElse(key.isPublic());
  }

  /**
   * Returns what a session of {@code databaseId} sees: that database's elements, and all roles and
   * databases.
   */
  public Catalog selectDatabase(int databaseId) {
    List<Table> selected =
        tables.stream().filter(table -> table.namespace().databaseId() == databaseId).toList();
    Set<Integer> tableIds = selected.stream().map(Table::id).collect(Collectors.toSet());
    return new Catalog(
        version,
        nextId,
        selected,
        foreignKeys.stream().filter(key -> tableIds.contains(key.childTableId())).toList(),
        sequences.stream()
            .filter(sequence -> sequence.namespace().databaseId() == databaseId)
            .toList(),
        transitional,
        objects.stream()
            .filter(
                object ->
                    switch (object) {
                      case EnumType type -> type.databaseId() == databaseId;
                      case NamespaceEntry entry -> entry.key().databaseId() == databaseId;
                      case Publication publication -> publication.databaseId() == databaseId;
                      case View view -> view.namespace().databaseId() == databaseId;
                      case Domain domain -> domain.databaseId() == databaseId;
                      case Routine routine -> routine.namespace().databaseId() == databaseId;
                      case DatabaseLock lock -> lock.databaseId() == databaseId;
                      case Comment comment ->
                          comment.isShared() || comment.databaseId() == databaseId;
                      case Role _, DatabaseEntry _, CopyMark _ -> true;
                    })
            .toList());
  }

  public List<EnumType> listEnumTypes() {
    return streamObjects(EnumType.class).toList();
  }

  public @Nullable UserType findUserType(NamespaceKey namespace, String name) {
    for (CatalogObject object : objects) {
      if (object instanceof UserType type
          && type.name().equals(name)
          && type.getNamespace().equals(namespace)) {
        return type;
      }
    }
    return null;
  }

  public <T extends CatalogObject> Stream<T> streamObjects(Class<T> type) {
    return objects.stream().filter(type::isInstance).map(type::cast);
  }

  public <T extends CatalogObject> Optional<T> findObject(Class<T> type, String name) {
    return streamObjects(type).filter(object -> object.name().equals(name)).findFirst();
  }

  /**
   * Returns the ids of the tables, indexes and sequences, which are those that have stored keys.
   */
  public Set<Integer> collectRelationIds() {
    var relationIds = new HashSet<Integer>();
    for (Table table : tables) {
      relationIds.add(table.id());
      table.indexes().forEach(index -> relationIds.add(index.id()));
    }
    sequences.forEach(sequence -> relationIds.add(sequence.id()));
    return relationIds;
  }
}
