package io.kindb.control.plan;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CatalogObject;
import io.kindb.catalog.CatalogVersions;
import io.kindb.catalog.Column;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.Table;
import io.kindb.runtime.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * The difference between two catalogs. Its size depends on the change, not on the catalog.
 *
 * @param tables the new and the changed tables; likewise the other lists
 * @param removedIds the ids of the removed elements
 */
public record CatalogDelta(
    int nextId,
    List<Table> tables,
    List<ForeignKey> foreignKeys,
    List<Sequence> sequences,
    List<Integer> removedIds,
    @Since(3) List<CatalogObject> objects) {

  /** Returns the delta that turns {@code source} into {@code target}. */
  public static CatalogDelta compute(Catalog source, Catalog target) {
    var removedIds = new ArrayList<Integer>();
    return new CatalogDelta(
        target.nextId(),
        findChanges(source.tables(), target.tables(), Table::id, removedIds),
        findChanges(source.foreignKeys(), target.foreignKeys(), ForeignKey::id, removedIds),
        findChanges(source.sequences(), target.sequences(), Sequence::id, removedIds),
        removedIds,
        findChanges(source.objects(), target.objects(), CatalogObject::id, removedIds));
  }

  public boolean isEmpty() {
    return tables.isEmpty()
        && foreignKeys.isEmpty()
        && sequences.isEmpty()
        && objects.isEmpty()
        && removedIds.isEmpty();
  }

  /** Returns this delta with a next id of at least {@code minNextId}. */
  public CatalogDelta reserveIds(int minNextId) {
    return new CatalogDelta(
        Math.max(nextId, minNextId), tables, foreignKeys, sequences, removedIds, objects);
  }

  /** Returns the ids of the new, the changed and the removed elements. */
  public Set<Integer> collectElementIds() {
    var ids = new TreeSet<>(removedIds);
    tables.forEach(table -> ids.add(table.id()));
    foreignKeys.forEach(key -> ids.add(key.id()));
    sequences.forEach(sequence -> ids.add(sequence.id()));
    objects.forEach(object -> ids.add(object.id()));
    return ids;
  }

  /** As {@link #collectElementIds}, with the tables at both ends of each foreign key. */
  Set<Integer> collectAffectedIds(Catalog source) {
    Set<Integer> ids = collectElementIds();
    Stream.concat(foreignKeys.stream(), source.foreignKeys().stream())
        .filter(key -> ids.contains(key.id()))
        .forEach(key -> ids.addAll(List.of(key.childTableId(), key.parentTableId())));
    return ids;
  }

  /** Returns the version that follows {@code source}. */
  public Catalog applyTo(Catalog source) {
    return new Catalog(
        source.version() + 1,
        // A job that was planned before a new generation must not release its reserved ids.
        CatalogVersions.getGeneration(source.version()) == 0
            ? nextId
            : Math.max(nextId, source.nextId()),
        merge(source.tables(), tables, Table::id),
        merge(source.foreignKeys(), foreignKeys, ForeignKey::id),
        merge(source.sequences(), sequences, Sequence::id),
        merge(source.objects(), objects, CatalogObject::id));
  }

  /** Returns the tables, indexes and sequences of {@code source} whose data this delta abandons. */
  public List<Integer> listDroppedRelationIds(Catalog source) {
    var droppedIds = new TreeSet<Integer>();
    NavigableMap<Integer, Table> changedTables = Elements.mapById(tables, Table::id);
    for (Table table : source.tables()) {
      boolean removed = removedIds.contains(table.id());
      if (removed) {
        droppedIds.add(table.id());
        droppedIds.addAll(listUnpublishedSequenceIds(table, source));
      }
      if (removed || changedTables.containsKey(table.id())) {
        table.indexes().forEach(index -> droppedIds.add(index.id()));
      }
    }
    tables.forEach(table -> table.indexes().forEach(index -> droppedIds.remove(index.id())));
    source.sequences().stream()
        .map(Sequence::id)
        .filter(removedIds::contains)
        .forEach(droppedIds::add);
    return List.copyOf(droppedIds);
  }

  /** The copy of a rewrite that is rolled back may have drawn from the sequence of a new column. */
  private List<Integer> listUnpublishedSequenceIds(Table table, Catalog source) {
    return table.columns().stream()
        .map(Column::sequenceId)
        .filter(id -> id != 0)
        .filter(
            id ->
                Stream.concat(source.sequences().stream(), sequences.stream())
                    .noneMatch(sequence -> sequence.id() == id))
        .toList();
  }

  /** Both lists are ordered by id. */
  private static <T> List<T> findChanges(
      List<T> source, List<T> target, ToIntFunction<T> idGetter, List<Integer> removedIds) {
    var changes = new ArrayList<T>();
    int sourceIndex = 0;
    for (T element : target) {
      int id = idGetter.applyAsInt(element);
      while (sourceIndex < source.size() && idGetter.applyAsInt(source.get(sourceIndex)) < id) {
        removedIds.add(idGetter.applyAsInt(source.get(sourceIndex++)));
      }
      boolean present =
          sourceIndex < source.size() && idGetter.applyAsInt(source.get(sourceIndex)) == id;
      if (!Objects.equals(element, present ? source.get(sourceIndex++) : null)) {
        changes.add(element);
      }
    }
    source
        .subList(sourceIndex, source.size())
        .forEach(element -> removedIds.add(idGetter.applyAsInt(element)));
    return changes;
  }

  private <T> List<T> merge(List<T> source, List<T> changes, ToIntFunction<T> idGetter) {
    if (changes.isEmpty() && removedIds.isEmpty()) {
      return source;
    }
    Map<Integer, T> merged = Elements.mapById(source, idGetter);
    removedIds.forEach(merged::remove);
    merged.putAll(Elements.mapById(changes, idGetter));
    return List.copyOf(merged.values());
  }
}
