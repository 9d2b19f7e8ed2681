package io.kindb.control.plan;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.RowConversion;
import io.kindb.catalog.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * The work that fills a table's new storage. The copy has the table's final definition from the
 * start, so the statement's other changes are built and validated on it, never on the old storage.
 *
 * <p>An <i>online</i> rewrite copies a table that is still written, and then the rows that have
 * changed, in ever shorter passes. Invariant: each row that differs from its copy is marked in a
 * relation that no pass has completed. The table is read-only for the last pass, which leaves none.
 *
 * @param scratchRelationId see {@link Work.CopyRows}
 * @param firstMarkerId the first of {@link #MARKER_RELATION_COUNT} ids, or 0 unless it is online
 */
record TableRewrite(
    Table base, Table target, RowConversion conversion, int scratchRelationId, int firstMarkerId) {
  /** One for each pass over the changed rows. */
  static final int MARKER_RELATION_COUNT = 3;

  /** Returns whether each row keeps its key, apart from the table's id. */
  static boolean keepsKeys(Table base, Table target, RowConversion conversion) {
    return base.primaryKeyColumnIds().equals(target.primaryKeyColumnIds())
        && !conversion.assignsAny(base.primaryKeyColumnIds());
  }

  boolean isOnline() {
    return firstMarkerId != 0;
  }

  /** Returns whether {@code key} has a column, at either end, that gets new values. */
  boolean changesValues(ForeignKey key) {
    return (key.childTableId() == base.id() && conversion.assignsAny(key.childColumnIds()))
        || (key.parentTableId() == base.id() && conversion.assignsAny(key.parentColumnIds()));
  }

  /**
   * Returns the works, in the order in which PostgreSQL reports their errors.
   *
   * @param idMapping gives the ids of the copy and its indexes for those in the target
   * @param keysToValidate the foreign keys whose references the copy may violate
   */
  List<Work> listWorks(IntUnaryOperator idMapping, List<ForeignKey> keysToValidate) {
    int copyId = idMapping.applyAsInt(base.id());
    var works = new ArrayList<Work>();
    Work.ValidateRows validation = createValidation(copyId, keysToValidate);
    if (isOnline()) {
      int lastMarkerId = firstMarkerId + MARKER_RELATION_COUNT - 1;
      works.add(new Work.MarkChanges(base.id(), lastMarkerId));
      works.add(new Work.CopyChanges(createCopy(copyId), lastMarkerId, validation));
    } else {
      works.addAll(listRowWorks(validation));
      works.addAll(listBackfills(idMapping));
    }
    List<Index> addedIndexes = new TableTransition(base, target).listAddedIndexes();
    for (Index index : target.indexes()) {
      if (index.kind() == Index.Kind.UNIQUE
          && (addedIndexes.contains(index) || conversion.assignsAny(index.columnIds()))) {
        works.add(new Work.ValidateUnique(copyId, idMapping.applyAsInt(index.id())));
      }
    }
    return works;
  }

  /**
   * Returns the works that precede {@link #listWorks} while the table is writable. Each list needs
   * a version of its own, whose fence stops the late tasks of the previous one.
   */
  List<List<Work>> listOnlinePasses(IntUnaryOperator idMapping, List<ForeignKey> keysToValidate) {
    if (!isOnline()) {
      return List.of();
    }
    int copyId = idMapping.applyAsInt(base.id());
    Work.ValidateRows validation = createValidation(copyId, keysToValidate);
    var firstPass = new ArrayList<Work>(List.of(new Work.MarkChanges(base.id(), firstMarkerId)));
    firstPass.addAll(listRowWorks(validation));
    var passes = new ArrayList<List<Work>>(List.of(firstPass));
    listBackfills(idMapping).forEach(backfill -> passes.add(List.of(backfill)));
    for (int id = firstMarkerId + 1; id < firstMarkerId + MARKER_RELATION_COUNT; id++) {
      passes.add(
          List.of(
              new Work.MarkChanges(base.id(), id),
              new Work.CopyChanges(createCopy(copyId), id - 1, validation)));
    }
    return passes;
  }

  private Work.CopyRows createCopy(int copyId) {
    return new Work.CopyRows(base.id(), copyId, conversion, scratchRelationId);
  }

  private Work.ValidateRows createValidation(int copyId, List<ForeignKey> keysToValidate) {
    return new Work.ValidateRows(
        copyId,
        listColumnIdsToValidate(),
        listChecksToValidate(),
        keysToValidate.stream()
            .filter(key -> key.childTableId() == base.id() && key.matchFull())
            .toList());
  }

  private List<Work> listRowWorks(Work.ValidateRows validation) {
    Work copy = createCopy(validation.tableId());
    return validation.notNullColumnIds().isEmpty()
            && validation.checks().isEmpty()
            && validation.matchFullKeys().isEmpty()
        ? List.of(copy)
        : List.of(copy, validation);
  }

  private List<Work> listBackfills(IntUnaryOperator idMapping) {
    List<Integer> indexIds =
        target.indexes().stream().map(index -> idMapping.applyAsInt(index.id())).toList();
    return indexIds.isEmpty()
        ? List.of()
        : List.of(new Work.Backfill(idMapping.applyAsInt(base.id()), indexIds));
  }

  /** The copy itself refuses NULL in the primary key. */
  private List<Integer> listColumnIdsToValidate() {
    var columnIds = new TreeSet<>(new TableTransition(base, target).listColumnIdsToValidate());
    target.columns().stream()
        .filter(column -> column.notNull() && conversion.assignsAny(List.of(column.id())))
        .map(Column::id)
        .forEach(columnIds::add);
    target.primaryKeyColumnIds().forEach(columnIds::remove);
    return List.copyOf(columnIds);
  }

  private List<CheckConstraint> listChecksToValidate() {
    return Stream.concat(
            target.checks().stream()
                .filter(check -> check.validated() && conversion.assignsAny(check.columnIds())),
            new TableTransition(base, target).listChecksToValidate().stream())
        .distinct()
        .toList();
  }
}
