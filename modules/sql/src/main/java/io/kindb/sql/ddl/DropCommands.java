package io.kindb.sql.ddl;

import static io.kindb.sql.parser.Identifiers.quoteIdentifier;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Column;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.UserType;
import io.kindb.catalog.View;
import io.kindb.sql.ast.AlterAction.DropColumn;
import io.kindb.sql.ast.AlterAction.DropConstraint;
import io.kindb.sql.ast.AlterAction.DropIdentity;
import io.kindb.sql.ast.DdlCommand.Drop;
import io.kindb.sql.ast.DdlCommand.RelationKind;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.parser.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drops relations, columns and constraints, for one command. What an object owns goes with it.
 * Other objects that depend on it are dropped under CASCADE, and otherwise fail the statement.
 */
final class DropCommands {
  /** An object that was dropped because {@code dependency} was. Both are descriptions. */
  private record Dependent(String object, String dependency) {}

  private final CatalogDraft draft;
  private final Catalog initialCatalog;
  private final boolean cascade;
  private final List<Dependent> dependents = new ArrayList<>();

  DropCommands(CatalogDraft draft, boolean cascade) {
    this.draft = draft;
    this.cascade = cascade;
    initialCatalog = draft.getCatalog();
  }

  void dropRelations(Drop command) {
    List<CatalogRelation> relations =
        command.names().stream()
            .flatMap(name -> Stream.ofNullable(resolveTarget(command, name)))
            .distinct()
            .toList();
    // Dependencies among the listed tables do not count, so they are all removed first.
    for (CatalogRelation relation : relations) {
      if (relation instanceof CatalogRelation.OfTable(Table table)) {
        draft.removeTable(table.id());
        draft.removeForeignKeys(key -> key.childTableId() == table.id());
      } else if (relation instanceof CatalogRelation.OfView(View view)) {
        draft.removeObject(view.id());
      }
    }
    for (CatalogRelation relation : relations) {
      switch (relation) {
        case CatalogRelation.OfTable(Table table) -> {
          dropReferencingKeys(key -> key.parentTableId() == table.id(), describeRelation(relation));
          table.columns().forEach(this::dropOwnedSequence);
        }
        case CatalogRelation.OfIndex index -> dropStandaloneIndex(index);
        case CatalogRelation.OfSequence(Sequence sequence) -> dropStandaloneSequence(sequence);
        case CatalogRelation.OfView _ -> {}
      }
    }
    reportDependents(
        relations.size() == 1 ? describeRelation(relations.getFirst()) : "desired object(s)");
  }

  void dropColumn(int tableId, DropColumn action) {
    Table table = draft.getTable(tableId);
    Column column = table.findColumn(action.columnName());
    if (column == null) {
      draft.skipOrThrow(
          action.ifExists(), TableColumn.createUndefinedError(table, action.columnName()));
      return;
    }
    removeColumn(tableId, column);
    reportDependents(describeColumn(new TableColumn(table, column)));
  }

  private void removeColumn(int tableId, Column column) {
    Table table = draft.getTable(tableId);
    String description = describeColumn(new TableColumn(table, column));
    for (Column generated : GeneratedColumns.listReaders(table, column.id())) {
      dependents.add(new Dependent(describeColumn(new TableColumn(table, generated)), description));
      removeColumn(tableId, generated);
    }
    for (Index index : table.indexes()) {
      // As in PostgreSQL, a constraint is owned by its key columns, and only depends on the others.
      if (index.isExclusion()
          && index.columnIds().contains(column.id())
          && !index.listKeyColumnIds().contains(column.id())
          && !index.includedColumnIds().contains(column.id())) {
        dependents.add(new Dependent(describeConstraint(index.name(), table), description));
      }
    }
    draft.removeForeignKeys(
        key -> key.childTableId() == tableId && key.childColumnIds().contains(column.id()));
    dropReferencingKeys(
        key ->
            key.parentTableId() == tableId
                && (key.parentColumnIds().contains(column.id())
                    || (!key.referencesPrimaryKey()
                        && table
                            .getIndex(key.parentIndexId())
                            .includedColumnIds()
                            .contains(column.id()))),
        description);
    draft.editColumn(
        tableId,
        column.id(),
        builder -> {
          builder.markDropped();
          builder.wasPublic = true;
        });
    draft.editTable(
        tableId,
        builder -> {
          builder.indexes.removeIf(
              index ->
                  index.columnIds().contains(column.id())
                      || index.includedColumnIds().contains(column.id()));
          builder.checks.removeIf(check -> check.columnIds().contains(column.id()));
          if (builder.primaryKeyColumnIds.contains(column.id())) {
            builder.removePrimaryKey();
          }
        });
    dropOwnedSequence(column);
  }

  void dropIdentity(int tableId, DropIdentity action) {
    Table table = draft.getTable(tableId);
    Column column = ColumnCommands.resolveColumn(table, action.columnName());
    if (column.identity() == Column.Identity.NONE) {
      String message =
          TableColumn.describeColumn(table, column.name()) + " is not an identity column";
      if (!action.ifExists()) {
        throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message);
      }
      draft.addNotice(new SqlException(SqlState.SUCCESSFUL_COMPLETION, message + ", skipping"));
      return;
    }
    Sequence sequence = draft.getSequence(column.sequenceId());
    draft.editColumn(
        tableId,
        column.id(),
        builder -> {
          builder.identity = Column.Identity.NONE;
          builder.sequenceId = 0;
          builder.defaultExpression = null;
        });
    dropSequence(sequence);
    reportDependents(describeSequence(sequence));
  }

  void dropConstraint(int tableId, DropConstraint action) {
    switch (ConstraintCommands.resolveConstraint(
        draft, tableId, action.name(), action.ifExists())) {
      case null -> {}
      case CatalogConstraint.OfForeignKey constraint ->
          draft.removeForeignKeys(constraint.key()::equals);
      case CatalogConstraint.OfCheck constraint ->
          draft.editTable(tableId, table -> table.checks.remove(constraint.check()));
      case CatalogConstraint.OfKey(CatalogRelation.OfIndex key) -> {
        dropIndex(key);
        if (key.isPrimaryKey()) {
          draft.editTable(tableId, TableBuilder::removePrimaryKey);
        }
        reportDependents(describeConstraint(key.getName(), key.table()));
      }
    }
  }

  /**
   * Fails unless CASCADE was given or there are no {@code columns}, which the caller then drops.
   */
  void reportDependentColumns(String droppedObject, List<TableColumn> columns) {
    columns.forEach(column -> dependents.add(new Dependent(describeColumn(column), droppedObject)));
    reportDependents(droppedObject);
  }

  private @Nullable CatalogRelation resolveTarget(Drop command, QualifiedName name) {
    CatalogRelation relation = draft.findRelation(name);
    if (relation == null) {
      SqlState sqlState =
          command.kind() == RelationKind.INDEX
              ? SqlState.UNDEFINED_OBJECT
              : SqlState.UNDEFINED_TABLE;
      draft.skipMissingObject(
          name,
          command.ifExists(),
          new SqlException(
              sqlState,
              "%s \"%s\" does not exist".formatted(formatKind(command.kind()), name.name())));
    } else if (relation.getKind() != command.kind()) {
      throw CatalogDraft.createWrongKindError(relation, command.kind());
    }
    return relation;
  }

  private void dropStandaloneIndex(CatalogRelation.OfIndex relation) {
    if (relation.index().constraint()) {
      throw createRequiredError(
          describeRelation(relation), describeConstraint(relation.getName(), relation.table()));
    }
    dropIndex(relation);
  }

  private void dropIndex(CatalogRelation.OfIndex relation) {
    dropReferencingKeys(
        key -> key.parentIndexId() == relation.index().id(), describeRelation(relation));
    draft.editTable(relation.table().id(), table -> table.indexes.remove(relation.index()));
  }

  private void dropStandaloneSequence(Sequence sequence) {
    TableColumn owner = TableColumn.findOwner(draft.getCatalog(), sequence.id());
    if (owner != null) {
      if (owner.column().identity() != Column.Identity.NONE) {
        throw createRequiredError(describeSequence(sequence), describeColumn(owner));
      }
      draft.editColumn(owner.table().id(), owner.column().id(), column -> column.sequenceId = 0);
    }
    dropSequence(sequence);
  }

  private void dropOwnedSequence(Column column) {
    if (column.sequenceId() != 0) {
      dropSequence(draft.getSequence(column.sequenceId()));
    }
  }

  private void dropSequence(Sequence sequence) {
    draft.removeSequence(sequence.id());
    for (TableColumn dependent :
        SequenceReferences.listDependentColumns(draft.getCatalog(), sequence)) {
      dependents.add(
          new Dependent(
              "default value for " + describeColumn(dependent), describeSequence(sequence)));
      draft.editColumn(
          dependent.table().id(),
          dependent.column().id(),
          column -> column.defaultExpression = null);
    }
  }

  private void dropReferencingKeys(Predicate<ForeignKey> condition, String dependency) {
    for (ForeignKey key : draft.getForeignKeys()) {
      if (condition.test(key)) {
        dependents.add(
            new Dependent(
                describeConstraint(key.name(), draft.getTable(key.childTableId())), dependency));
      }
    }
    draft.removeForeignKeys(condition);
  }

  /** Drops the stored expressions with a regclass constant of a relation that has been dropped. */
  private void dropRegclassDependents() {
    var droppedByName = new HashMap<String, CatalogRelation>();
    CatalogRelation.streamRelations(initialCatalog)
        .forEach(relation -> droppedByName.put(RegclassConstants.formatName(relation), relation));
    Catalog catalog = draft.getCatalog();
    CatalogRelation.streamRelations(catalog)
        .map(RegclassConstants::formatName)
        .forEach(droppedByName::remove);
    if (droppedByName.isEmpty()) {
      return;
    }
    for (StoredText stored : StoredText.listTexts(draft)) {
      if (recordDependent(stored.description(), stored.text(), droppedByName)) {
        stored.dropText();
      }
    }
  }

  /** Drops the stored expressions with a cast to {@code type}, which has been dropped. */
  void dropTypeDependents(UserType type) {
    String description = "type " + Identifiers.quoteIdentifier(type.name());
    for (StoredText stored : StoredText.listTexts(draft)) {
      if (stored.containsNode(
          node -> node instanceof Expression.Cast cast && cast.type().refersTo(type))) {
        dependents.add(new Dependent(stored.description(), description));
        stored.dropText();
      }
    }
    reportDependents(description);
  }

  /**
   * Returns whether {@code expression} names a dropped relation, and then records {@code object}.
   */
  private boolean recordDependent(
      String object, String expression, Map<String, CatalogRelation> droppedByName) {
    for (String name : RegclassConstants.listNames(expression)) {
      CatalogRelation relation = droppedByName.get(name);
      if (relation != null) {
        dependents.add(new Dependent(object, describeRelation(relation)));
        return true;
      }
    }
    return false;
  }

  /** Drops the views that use a dropped object, and then those that use such a view. */
  private void dropViewDependents() {
    for (int knownCount = -1; knownCount < dependents.size(); ) {
      knownCount = dependents.size();
      for (Map.Entry<View, String> broken :
          DroppedDependencies.findAffectedViews(draft.getCatalog()).entrySet()) {
        dependents.add(
            new Dependent(
                describeRelation(new CatalogRelation.OfView(broken.getKey())), broken.getValue()));
        draft.removeObject(broken.getKey().id());
      }
    }
  }

  private void reportDependents(String droppedObject) {
    dropViewDependents();
    dropRegclassDependents();
    if (dependents.isEmpty()) {
      return;
    }
    if (!cascade) {
      String message =
          "cannot drop %s because other objects depend on %s"
              .formatted(droppedObject, droppedObject.endsWith("(s)") ? "them" : "it");
      throw new SqlException(SqlState.DEPENDENT_OBJECTS_STILL_EXIST, message)
          .withField(
              SqlException.Field.DETAIL,
              joinDependents(
                  dependent -> dependent.object() + " depends on " + dependent.dependency()))
          .withField(
              SqlException.Field.HINT, "Use DROP ... CASCADE to drop the dependent objects too.");
    }
    String lines = joinDependents(dependent -> "drop cascades to " + dependent.object());
    draft.addNotice(
        dependents.size() == 1
            ? new SqlException(SqlState.SUCCESSFUL_COMPLETION, lines)
            : new SqlException(
                    SqlState.SUCCESSFUL_COMPLETION,
                    "drop cascades to %d other objects".formatted(dependents.size()))
                .withField(SqlException.Field.DETAIL, lines));
  }

  private String joinDependents(Function<Dependent, String> formatter) {
    return dependents.stream().map(formatter).collect(Collectors.joining("\n"));
  }

  private static SqlException createRequiredError(String object, String owner) {
    return new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop %s because %s requires it".formatted(object, owner))
        .withField(SqlException.Field.HINT, "You can drop %s instead.".formatted(owner));
  }

  private static String describeRelation(CatalogRelation relation) {
    return formatKind(relation.getKind()) + " " + quoteIdentifier(relation.getName());
  }

  private static String describeSequence(Sequence sequence) {
    return describeRelation(new CatalogRelation.OfSequence(sequence));
  }

  static String describeColumn(TableColumn column) {
    return "column %s of table %s"
        .formatted(column.column().name(), quoteIdentifier(column.table().name()));
  }

  static String describeConstraint(String name, Table table) {
    return "constraint %s on table %s".formatted(name, quoteIdentifier(table.name()));
  }

  private static String formatKind(RelationKind kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }
}
