package io.kindb.transaction.execution;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CatalogObject;
import io.kindb.catalog.Comment;
import io.kindb.catalog.CopyMark;
import io.kindb.catalog.DatabaseEntry;
import io.kindb.catalog.DatabaseLock;
import io.kindb.catalog.Domain;
import io.kindb.catalog.EnumType;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.NamespaceEntry;
import io.kindb.catalog.Publication;
import io.kindb.catalog.Role;
import io.kindb.catalog.Routine;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Trigger;
import io.kindb.catalog.View;
import io.kindb.runtime.Codec;
import io.kindb.runtime.codec.RecordCodec;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The part of a catalog on which the actions, checks and commit of buffered writes depend. */
final class CheckedCatalog {
  /** Which roles, schemas, databases and types are compared. */
  enum ObjectScope {
    ALL,
    /**
     * Only the types that a function names. The body has resolved its names and checked its
     * privileges, each nested statement does so by itself, and a table's definition has its types.
     */
    RUNNING_BODY
  }

  private static final Codec<Catalog> CODEC = RecordCodec.create(Catalog.class);

  private CheckedCatalog() {}

  /**
   * Returns whether {@code later} has the same written and locked tables, the same descendants of
   * the written ones, the same ancestors of those, the same trigger functions of all these, and the
   * same {@code objects}. Views and other functions concern only the body, which has been planned.
   */
  static boolean isUnchanged(
      Schema schema,
      Schema later,
      Set<Integer> writtenTableIds,
      Set<Integer> lockedRelationIds,
      ObjectScope objects) {
    Predicate<CatalogObject> objectFilter =
        object ->
            switch (object) {
              case View _, Comment _ -> false;
              case Role _, NamespaceEntry _, DatabaseEntry _ -> objects == ObjectScope.ALL;
              case EnumType _, Domain _ ->
                  objects == ObjectScope.ALL || isUsedByRoutine(schema.getCatalog(), object);
              case Routine _, CopyMark _, DatabaseLock _, Publication _ -> true;
            };
    return Arrays.equals(
        CODEC.encode(
            selectPart(schema.getCatalog(), writtenTableIds, lockedRelationIds, objectFilter)),
        CODEC.encode(
            selectPart(later.getCatalog(), writtenTableIds, lockedRelationIds, objectFilter)));
  }

  /** Has false positives. A type that {@code catalog} lacks is unused. */
  private static boolean isUsedByRoutine(Catalog catalog, CatalogObject type) {
    Set<Integer> oids =
        type instanceof EnumType definition
            ? Set.of(type.id(), definition.getArrayTypeId())
            : Set.of(type.id());
    Pattern name =
        Pattern.compile(
            type.name().replace("\"", "\"\""), Pattern.LITERAL | Pattern.CASE_INSENSITIVE);
    return catalog.objects().stream().anyMatch(object -> object.id() == type.id())
        && catalog.objects().stream()
            .anyMatch(
                object ->
                    object instanceof Routine routine
                        && (name.matcher(routine.body()).find()
                            || oids.contains(routine.returnTypeOid())
                            || routine.parameters().stream()
                                .anyMatch(parameter -> oids.contains(parameter.typeOid()))));
  }

  private static Catalog selectPart(
      Catalog catalog,
      Set<Integer> writtenTableIds,
      Set<Integer> lockedRelationIds,
      Predicate<CatalogObject> objectFilter) {
    var tableIds = new HashSet<>(writtenTableIds);
    addReachableTables(catalog, ForeignKey::parentTableId, ForeignKey::childTableId, tableIds);
    addReachableTables(catalog, ForeignKey::childTableId, ForeignKey::parentTableId, tableIds);
    tableIds.addAll(lockedRelationIds);
    Set<Integer> routineIds =
        catalog.tables().stream()
            .filter(table -> tableIds.contains(table.id()))
            .flatMap(table -> table.triggers().stream())
            .map(Trigger::routineId)
            .collect(Collectors.toSet());
    CopyMark mark = CopyMark.getMark(catalog).selectTables(tableIds);
    return mark.applyTo(
        new Catalog(
            0,
            0,
            catalog.tables().stream().filter(table -> tableIds.contains(table.id())).toList(),
            catalog.foreignKeys().stream()
                .filter(key -> tableIds.contains(key.childTableId()))
                .toList(),
            List.of(),
            catalog.objects().stream()
                .filter(
                    object ->
                        object instanceof Routine routine
                            ? routineIds.contains(routine.id())
                            : objectFilter.test(object))
                .toList()));
  }

  private static void addReachableTables(
      Catalog catalog,
      ToIntFunction<ForeignKey> sourceId,
      ToIntFunction<ForeignKey> targetId,
      Set<Integer> tableIds) {
    for (int tableCount = 0; tableCount < tableIds.size(); ) {
      tableCount = tableIds.size();
      for (ForeignKey key : catalog.foreignKeys()) {
        if (tableIds.contains(sourceId.applyAsInt(key))) {
          tableIds.add(targetId.applyAsInt(key));
        }
      }
    }
  }
}
