package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.runtime.ClusterFeature;
import io.kindb.sql.ast.DdlCommand;
import io.kindb.sql.ast.TableConstraint;
import io.kindb.sql.ast.TableConstraint.Check;
import io.kindb.sql.ast.TableConstraint.PrimaryKey;
import io.kindb.sql.ast.TableConstraint.References;
import io.kindb.sql.ast.TableConstraint.Unique;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds and validates the constraints of one table. */
final class ConstraintCommands {
  private final CatalogDraft draft;
  private final StoredExpressions expressions;
  private final int tableId;

  ConstraintCommands(CatalogDraft draft, StoredExpressions expressions, int tableId) {
    this.draft = draft;
    this.expressions = expressions;
    this.tableId = tableId;
  }

  /** Returns the constraint. If it is absent, throws 42704 or, under IF EXISTS, returns null. */
  static @Nullable CatalogConstraint resolveConstraint(
      CatalogDraft draft, int tableId, String name, boolean ifExists) {
    CatalogConstraint constraint =
        CatalogConstraint.findConstraint(draft.getCatalog(), tableId, name);
    if (constraint == null) {
      draft.skipOrThrow(
          ifExists,
          new SqlException(
              SqlState.UNDEFINED_OBJECT,
              "constraint \"%s\" of relation \"%s\" does not exist"
                  .formatted(name, draft.getTable(tableId).name())));
    }
    return constraint;
  }

  /** Throws unless the table can have a constraint, and if {@code key} an index, of that name. */
  static void claimName(CatalogDraft draft, int tableId, String name, boolean key) {
    if (key) {
      draft.claimRelationName(draft.getTable(tableId).namespace(), name, false);
    }
    if (CatalogConstraint.findConstraint(draft.getCatalog(), tableId, name) != null) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "constraint \"%s\" for relation \"%s\" already exists"
              .formatted(name, draft.getTable(tableId).name()));
    }
  }

  void addConstraint(TableConstraint constraint) {
    switch (constraint) {
      case PrimaryKey key -> addPrimaryKey(key);
      case Unique key -> addUnique(key);
      case TableConstraint.Exclusion key -> addExclusion(key);
      case Check check -> addCheck(check);
      case TableConstraint.UsingIndex key -> adoptIndex(key);
      case References references -> {
        String name = chooseName(references, references.columnNames(), "fkey");
        draft.putForeignKey(
            new ForeignKeyBinder(draft, getTable(), references)
                .bindForeignKey(name, isValidated(references.notValid())));
      }
    }
  }

  void validateConstraint(String name) {
    switch (requireNonNull(resolveConstraint(draft, tableId, name, false))) {
      case CatalogConstraint.OfForeignKey constraint ->
          draft.putForeignKey(constraint.key().withValidated(true));
      case CatalogConstraint.OfCheck(Table _, CheckConstraint check) ->
          draft.editTable(
              tableId, table -> table.replaceCheck(check, name, check.expression(), true));
      case CatalogConstraint.OfKey _ ->
          throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              "constraint \"%s\" of relation \"%s\" is not a foreign key or check constraint"
                  .formatted(name, getTable().name()));
    }
  }

  private void addPrimaryKey(PrimaryKey key) {
    Table table = getTable();
    if (!table.primaryKeyName().isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"%s\" are not allowed".formatted(table.name()));
    }
    List<Integer> columnIds = resolveKeyColumns(key.columnNames(), "primary key");
    String name = chooseName(key, List.of(), "pkey");
    table
        .primaryKeyColumnIds()
        .forEach(
            hiddenColumnId ->
                draft.editColumn(tableId, hiddenColumnId, ColumnBuilder::markDropped));
    columnIds.forEach(
        columnId -> draft.editColumn(tableId, columnId, column -> column.notNull = true));
    draft.editTable(
        tableId,
        builder -> {
          builder.primaryKeyName = name;
          builder.primaryKeyColumnIds = columnIds;
        });
  }

  private void addUnique(Unique key) {
    List<Integer> columnIds = resolveKeyColumns(key.columnNames(), "unique");
    var index =
        new Index(
                draft.allocateId(),
                chooseName(
                    key,
                    Stream.concat(key.columnNames().stream(), key.includedNames().stream())
                        .toList(),
                    "key"),
                Index.Kind.UNIQUE,
                columnIds,
                true,
                ElementState.PUBLIC)
            .withIncludedColumns(
                IndexCommands.resolveIncludedColumns(draft, getTable(), key.includedNames()))
            .withTiming(key.timing());
    draft.editTable(tableId, table -> table.indexes.add(index));
  }

  /**
   * With only the operator {@code =}, two rows conflict exactly if they would in a UNIQUE index.
   */
  private void addExclusion(TableConstraint.Exclusion constraint) {
    draft.checkFeature(ClusterFeature.EXCLUSION_CONSTRAINTS, "an exclusion constraint");
    IndexCommands.checkColumnCount(constraint.key().parts());
    IndexExpressions definition =
        new IndexDefinitions(draft, expressions, getTable())
            .defineExpressions(constraint.key(), List.of());
    var index =
        new Index(
                draft.allocateId(),
                chooseName(
                    constraint,
                    IndexCommands.listKeyNames(constraint.key(), constraint.includedNames()),
                    "excl"),
                Index.Kind.UNIQUE,
                IndexCommands.listColumnIds(definition),
                true,
                ElementState.PUBLIC,
                IndexCommands.isPlain(definition) ? null : definition,
                IndexCommands.resolveIncludedColumns(draft, getTable(), constraint.includedNames()),
                null,
                constraint.method())
            .withTiming(constraint.timing());
    draft.editTable(tableId, table -> table.indexes.add(index));
  }

  private void adoptIndex(TableConstraint.UsingIndex key) {
    Index index = resolveAdoptedIndex(key.indexName());
    String name = Objects.requireNonNullElse(key.name(), index.name());
    draft.editTable(tableId, table -> table.indexes.remove(index));
    if (key.isPrimaryKey()) {
      if (!index.includedColumnIds().isEmpty()
          || draft.getForeignKeys().stream()
              .anyMatch(reference -> reference.parentIndexId() == index.id())) {
        throw SqlException.createUnsupported(
            "a primary key from an index with INCLUDE or one that a foreign key references");
      }
      addPrimaryKey(
          new PrimaryKey(
              name,
              index.columnIds().stream().map(id -> getTable().columns().get(id).name()).toList()));
    } else {
      claimName(draft, tableId, name, true);
      draft.editTable(
          tableId,
          table -> {
            table.indexes.add(index.toConstraint(name));
            table.indexes.sort(Comparator.comparingInt(Index::id));
          });
    }
    RegclassConstants.renameRelation(draft, new CatalogRelation.OfIndex(getTable(), index), name);
  }

  private Index resolveAdoptedIndex(String name) {
    if (tableId >= draft.getBase().nextId()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "cannot use an existing index in CREATE TABLE");
    }
    CatalogRelation relation =
        draft.findRelation(CatalogRelation.qualifyName(getTable().namespace(), name));
    if (relation == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "index \"%s\" does not exist".formatted(name));
    }
    if (!(relation instanceof CatalogRelation.OfIndex(Table table, Index index))) {
      throw CatalogDraft.createWrongKindError(relation, DdlCommand.RelationKind.INDEX);
    }
    if (index.constraint() || table.id() != tableId) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "index \"%s\" is already associated with a constraint, or belongs to another table"
              .formatted(name));
    }
    if (index.hasNullsNotDistinct()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED, "NULLS NOT DISTINCT is not supported in a constraint");
    }
    if (index.kind() != Index.Kind.UNIQUE || !index.isPlain()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is not a unique index on plain columns and all rows".formatted(name));
    }
    return index;
  }

  private void addCheck(Check check) {
    Table table = getTable();
    String text = expressions.formatCheck(table, check.condition());
    List<String> columnNames = StoredExpressions.listColumnNames(check.condition());
    String name = chooseName(check, columnNames.size() == 1 ? columnNames : List.of(), "check");
    List<Integer> columnIds =
        columnNames.stream()
            .map(columnName -> ColumnCommands.resolveColumn(table, columnName).id())
            .toList();
    var constraint =
        new CheckConstraint(
            draft.allocateId(),
            name,
            text,
            columnIds,
            isValidated(check.notValid()),
            ElementState.PUBLIC,
            IndexExpressions.SEMANTICS_VERSION);
    draft.editTable(tableId, builder -> builder.checks.add(constraint));
  }

  private List<Integer> resolveKeyColumns(List<String> columnNames, String keyKind) {
    IndexCommands.checkColumnCount(columnNames);
    for (String columnName : columnNames) {
      if (Collections.frequency(columnNames, columnName) > 1) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN,
            "column \"%s\" appears twice in %s constraint".formatted(columnName, keyKind));
      }
    }
    return ColumnCommands.resolveKeyColumnIds(
        getTable(), columnNames, "column \"%s\" named in key does not exist");
  }

  private String chooseName(TableConstraint constraint, List<String> columnNames, String label) {
    boolean key =
        constraint instanceof PrimaryKey
            || constraint instanceof Unique
            || constraint instanceof TableConstraint.Exclusion;
    String declaredName = constraint.name();
    if (declaredName != null) {
      claimName(draft, tableId, declaredName, key);
      return declaredName;
    }
    return key
        ? ObjectNames.chooseKeyName(draft, getTable(), columnNames, label)
        : ObjectNames.chooseConstraintName(draft, getTable(), columnNames, label);
  }

  /** A table that this statement creates has no rows, so NOT VALID has no effect on it. */
  private boolean isValidated(boolean notValid) {
    return !notValid || tableId >= draft.getBase().nextId();
  }

  private Table getTable() {
    return draft.getTable(tableId);
  }
}
