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
 * @param scratchRelationId see {@link Work.CopyRows}
 */
record TableRewrite(Table base, Table target, RowConversion conversion, int scratchRelationId) {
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
    works.add(new Work.CopyRows(base.id(), copyId, conversion, scratchRelationId));
    List<Integer> columnIds = listColumnIdsToValidate();
    List<CheckConstraint> checks = listChecksToValidate();
    List<ForeignKey> matchFullKeys =
        keysToValidate.stream()
            .filter(key -> key.childTableId() == base.id() && key.matchFull())
            .toList();
    if (!columnIds.isEmpty() || !checks.isEmpty() || !matchFullKeys.isEmpty()) {
      works.add(new Work.ValidateRows(copyId, columnIds, checks, matchFullKeys));
    }
    if (!target.indexes().isEmpty()) {
      works.add(
          new Work.Backfill(
              copyId,
              target.indexes().stream().map(index -> idMapping.applyAsInt(index.id())).toList()));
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
