package io.kindb.transaction.execution;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CopyMark;
import io.kindb.catalog.ForeignKey;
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
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** The part of a catalog on which the actions, checks and commit of buffered writes depend. */
final class CheckedCatalog {
  private static final Codec<Catalog> CODEC = RecordCodec.create(Catalog.class);

  private CheckedCatalog() {}

  /**
   * Returns whether {@code later} has the same written and locked tables, the same descendants of
   * the written ones, the same ancestors of those, the same trigger functions of all these, and the
   * same roles, privileges and other objects. Views and other functions concern only the body,
   * which has been planned.
   */
  static boolean isUnchanged(
      Schema schema, Schema later, Set<Integer> writtenTableIds, Set<Integer> lockedRelationIds) {
    return Arrays.equals(
        CODEC.encode(selectPart(schema.getCatalog(), writtenTableIds, lockedRelationIds)),
        CODEC.encode(selectPart(later.getCatalog(), writtenTableIds, lockedRelationIds)));
  }

  private static Catalog selectPart(
      Catalog catalog, Set<Integer> writtenTableIds, Set<Integer> lockedRelationIds) {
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
                            : !(object instanceof View))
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
