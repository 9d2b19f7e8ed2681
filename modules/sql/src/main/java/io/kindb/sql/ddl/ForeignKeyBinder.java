package io.kindb.sql.ddl;

import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.TableConstraint.References;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Resolves one REFERENCES clause to the parent's key, and orders its columns as that key does. */
final class ForeignKeyBinder {
  private static final String UNDEFINED_COLUMN_FORMAT =
      "column \"%s\" referenced in foreign key constraint does not exist";

  private final CatalogDraft draft;
  private final Table child;
  private final Table parent;
  private final References clause;

  ForeignKeyBinder(CatalogDraft draft, Table child, References clause) {
    this.draft = draft;
    this.child = child;
    this.parent = draft.resolveTable(clause.parentTable());
    this.clause = clause;
  }

  ForeignKey bindForeignKey(String name, boolean validated) {
    List<Integer> declaredChildIds =
        ColumnCommands.resolveColumnIds(child, clause.columnNames(), UNDEFINED_COLUMN_FORMAT);
    List<Integer> declaredNulledIds = resolveNulledColumns(declaredChildIds);
    List<Integer> declaredParentIds = resolveParentColumns();
    Index parentKey = findParentKey(declaredParentIds);
    if (declaredChildIds.size() != declaredParentIds.size()) {
      throw createInvalidKeyError(
          "number of referencing and referenced columns for foreign key disagree");
    }
    List<Integer> childIds =
        parentKey.columnIds().stream()
            .map(parentId -> declaredChildIds.get(declaredParentIds.indexOf(parentId)))
            .toList();
    for (int index = 0; index < childIds.size(); index++) {
      ColumnTypes.checkReference(
          name,
          child.columns().get(childIds.get(index)),
          parent.columns().get(parentKey.columnIds().get(index)));
    }
    if (hasDuplicates(childIds)) {
      throw SqlException.createUnsupported("a foreign key that lists a column twice");
    }
    List<Integer> nulledIds = childIds.stream().filter(declaredNulledIds::contains).toList();
    return new ForeignKey(
        draft.allocateId(),
        name,
        child.id(),
        childIds,
        parent.id(),
        parentKey.columnIds(),
        parentKey.id(),
        0,
        clause.onDelete(),
        clause.onUpdate(),
        nulledIds,
        null,
        clause.matchFull(),
        clause.timing(),
        validated,
        ForeignKey.State.PUBLIC);
  }

  private List<Integer> resolveNulledColumns(List<Integer> childIds) {
    List<Integer> nulledIds =
        ColumnCommands.resolveColumnIds(child, clause.nulledColumnNames(), UNDEFINED_COLUMN_FORMAT);
    for (int columnId : nulledIds) {
      if (!childIds.contains(columnId)) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "column \"%s\" referenced in ON DELETE SET action must be part of foreign key"
                .formatted(child.columns().get(columnId).name()));
      }
    }
    return nulledIds.isEmpty() ? childIds : nulledIds;
  }

  private List<Integer> resolveParentColumns() {
    if (clause.parentColumnNames().isEmpty()) {
      if (parent.primaryKeyName().isEmpty()) {
        throw new SqlException(
            SqlState.UNDEFINED_OBJECT,
            "there is no primary key for referenced table \"%s\"".formatted(parent.name()));
      }
      return parent.primaryKeyColumnIds();
    }
    List<Integer> columnIds =
        ColumnCommands.resolveColumnIds(
            parent, clause.parentColumnNames(), UNDEFINED_COLUMN_FORMAT);
    if (hasDuplicates(columnIds)) {
      throw createInvalidKeyError(
          "foreign key referenced-columns list must not contain duplicates");
    }
    return columnIds;
  }

  private Index findParentKey(List<Integer> columnIds) {
    return CatalogRelation.streamIndexes(parent)
        .map(CatalogRelation.OfIndex::index)
        .filter(
            index ->
                index.isDeclaredUnique()
                    && index.isPlain()
                    && index.columnIds().size() == columnIds.size()
                    && index.columnIds().containsAll(columnIds))
        .min(Comparator.comparing(Index::isDeferrable))
        .map(this::checkNotDeferrable)
        .orElseThrow(
            () ->
                createInvalidKeyError(
                    "there is no unique constraint matching given keys for referenced table \"%s\""
                        .formatted(parent.name())));
  }

  private Index checkNotDeferrable(Index index) {
    if (index.isDeferrable()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot use a deferrable unique constraint for referenced table \"%s\""
              .formatted(parent.name()));
    }
    return index;
  }

  private static boolean hasDuplicates(List<Integer> columnIds) {
    return Set.copyOf(columnIds).size() < columnIds.size();
  }

  private static SqlException createInvalidKeyError(String message) {
    return new SqlException(SqlState.INVALID_FOREIGN_KEY, message);
  }
}
