package io.kindb.sql.ddl;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.Table;
import io.kindb.catalog.View;
import io.kindb.sql.ast.AlterAction;
import io.kindb.sql.ast.AlterAction.AddColumn;
import io.kindb.sql.ast.AlterAction.AddConstraint;
import io.kindb.sql.ast.AlterAction.AddIdentity;
import io.kindb.sql.ast.AlterAction.DropColumn;
import io.kindb.sql.ast.AlterAction.DropConstraint;
import io.kindb.sql.ast.AlterAction.DropIdentity;
import io.kindb.sql.ast.AlterAction.RenameColumn;
import io.kindb.sql.ast.AlterAction.RenameConstraint;
import io.kindb.sql.ast.AlterAction.SetDefault;
import io.kindb.sql.ast.AlterAction.SetNotNull;
import io.kindb.sql.ast.AlterAction.SetStorageParameters;
import io.kindb.sql.ast.AlterAction.SetType;
import io.kindb.sql.ast.AlterAction.ValidateConstraint;
import io.kindb.sql.ast.DdlCommand.AlterTable;
import io.kindb.sql.ast.DdlCommand.CreateTable;
import io.kindb.sql.ast.TableConstraint;
import io.kindb.sql.ast.TableConstraint.Check;
import io.kindb.sql.ast.TableConstraint.PrimaryKey;
import io.kindb.sql.ast.TableConstraint.References;
import io.kindb.sql.ast.TableConstraint.Unique;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Binds CREATE TABLE and ALTER TABLE by dispatching their parts in PostgreSQL's order. */
final class TableCommands {
  /** The order in which the actions of one statement apply, whatever their written order. */
  private enum Pass {
    DROP,
    ALTER_TYPE,
    ADD_COLUMN,
    SET_NOT_NULL,
    ADD_CHECK,
    ADD_PRIMARY_KEY,
    ADD_UNIQUE,
    ADD_FOREIGN_KEY,
    OTHER
  }

  private final CatalogDraft draft;
  private final StoredExpressions expressions;

  TableCommands(CatalogDraft draft, StoredExpressions expressions) {
    this.draft = draft;
    this.expressions = expressions;
  }

  void createTable(CreateTable command) {
    NamespaceKey namespace = draft.resolveNewNamespace(command.name());
    if (!draft.claimRelationName(namespace, command.name().name(), command.ifNotExists())) {
      return;
    }
    draft.claimTypeName(CatalogRelation.qualifyName(namespace, command.name().name()));
    StorageParameters.checkTableParameters(command.storageParameters());
    List<TableTemplate> templates =
        command.likeClauses().stream()
            .map(like -> TableTemplate.resolveClause(draft, like))
            .toList();
    var definitions = new ArrayList<>(command.columns());
    templates
        .reversed()
        .forEach(
            template ->
                definitions.addAll(template.clause().columnIndex(), template.listColumns()));
    int tableId = draft.allocateId();
    draft.putTable(
        new Table(
            tableId,
            command.name().name(),
            List.of(),
            "",
            List.of(),
            List.of(),
            List.of(),
            ElementState.PUBLIC,
            namespace));
    var columns = new ColumnCommands(draft, expressions, tableId);
    definitions.forEach(columns::defineColumn);
    new GeneratedColumns(draft, expressions, tableId).defineGenerations(definitions);
    var constraints = new ArrayList<>(command.constraints());
    templates.forEach(template -> constraints.addAll(template.listConstraints()));
    mergeEqualKeys(constraints)
        .forEach(new ConstraintCommands(draft, expressions, tableId)::addConstraint);
    if (draft.getTable(tableId).primaryKeyColumnIds().isEmpty()) {
      columns.addHiddenKey();
    }
    for (TableTemplate template : templates) {
      template
          .listIndexes(CatalogRelation.qualifyName(namespace, command.name().name()))
          .forEach(new IndexCommands(draft, expressions)::createIndex);
    }
    templates.forEach(template -> template.copyComments(draft.getTable(tableId)));
  }

  void alterTable(AlterTable command) {
    CatalogRelation relation = draft.resolveRelation(command.name(), command.ifExists());
    if (relation == null) {
      return;
    }
    if (relation instanceof CatalogRelation.OfView(View view)
        && command.actions().getFirst() instanceof RenameColumn rename) {
      ViewCommands.renameColumn(draft, view, rename);
      return;
    }
    if (relation instanceof CatalogRelation.OfView
        && command.actions().getFirst() instanceof SetDefault) {
      throw SqlException.createUnsupported("a default of a view's column");
    }
    Table table = CatalogDraft.requireTable(relation);
    int tableId = table.id();
    ConversionBuilder conversion = expressions.createConversionBuilder(table);
    List<AlterAction> actions = new ArrayList<>(command.actions());
    for (Pass pass : Pass.values()) {
      for (AlterAction action : List.copyOf(actions)) {
        if (getPass(action) == pass) {
          applyAction(tableId, action, conversion, actions::add);
        }
      }
    }
    if (draft.getTable(tableId).primaryKeyColumnIds().isEmpty()) {
      conversion.assignDefault(new ColumnCommands(draft, expressions, tableId).addHiddenKey());
    }
    draft.putTable(
        new IndexDefinitions(draft, expressions, draft.getTable(tableId)).rebindIndexes());
    conversion.completeConversion();
  }

  /** Applies {@code action}. The constraints of a new column become actions of later passes. */
  private void applyAction(
      int tableId,
      AlterAction action,
      ConversionBuilder conversion,
      Consumer<AlterAction> laterActions) {
    var columns = new ColumnCommands(draft, expressions, tableId);
    switch (action) {
      case AddColumn add -> {
        if (columns.addColumn(add.column(), add.ifNotExists(), conversion)) {
          mergeEqualKeys(add.constraints())
              .forEach(constraint -> laterActions.accept(new AddConstraint(constraint)));
        }
      }
      case DropColumn drop -> new DropCommands(draft, drop.cascade()).dropColumn(tableId, drop);
      case RenameColumn rename -> new RenameCommands(draft).renameColumn(tableId, rename);
      case SetNotNull change -> columns.setNotNull(change);
      case SetDefault change -> columns.setDefault(change);
      case SetType change ->
          new TypeChangeCommand(draft, expressions, conversion).changeType(change);
      case AlterAction.DropExpression drop ->
          new GeneratedColumns(draft, expressions, tableId).dropExpression(drop);
      case AddIdentity add -> columns.addIdentity(add);
      case DropIdentity drop -> new DropCommands(draft, false).dropIdentity(tableId, drop);
      case AddConstraint add ->
          new ConstraintCommands(draft, expressions, tableId).addConstraint(add.constraint());
      case DropConstraint drop ->
          new DropCommands(draft, drop.cascade()).dropConstraint(tableId, drop);
      case ValidateConstraint validate ->
          new ConstraintCommands(draft, expressions, tableId).validateConstraint(validate.name());
      case RenameConstraint rename -> new RenameCommands(draft).renameConstraint(tableId, rename);
      case AlterAction.SetTriggerState change -> TriggerCommands.setState(draft, tableId, change);
      case AlterAction.SetReplicaIdentity(boolean isFull) ->
          PublicationCommands.setReplicaIdentity(draft, draft.getTable(tableId), isFull);
      case AlterAction.SetColumnHint(String columnName) ->
          ColumnCommands.resolveColumn(draft.getTable(tableId), columnName);
      case AlterAction.ChangeIdentity change -> columns.changeIdentity(change);
      case SetStorageParameters change ->
          StorageParameters.checkTableParameters(change.parameters());
    }
  }

  /** Sorts by pass, and merges each UNIQUE into an earlier key that has the same columns. */
  private static List<TableConstraint> mergeEqualKeys(List<TableConstraint> constraints) {
    List<TableConstraint> merged = new ArrayList<>();
    Map<List<String>, Integer> indexesByKey = new HashMap<>();
    for (TableConstraint constraint :
        constraints.stream().sorted(Comparator.comparing(TableCommands::getPass)).toList()) {
      if (constraint instanceof PrimaryKey key) {
        indexesByKey.put(key.columnNames(), merged.size());
      }
      Integer index =
          constraint instanceof Unique unique
                  && unique.includedNames().isEmpty()
                  && unique.timing() == ForeignKey.Timing.NOT_DEFERRABLE
              ? indexesByKey.putIfAbsent(unique.columnNames(), merged.size())
              : null;
      if (index == null) {
        merged.add(constraint);
      } else if (merged.get(index).name() == null) {
        merged.set(
            index,
            merged.get(index) instanceof PrimaryKey key
                ? new PrimaryKey(constraint.name(), key.columnNames())
                : constraint);
      }
    }
    return merged;
  }

  private static Pass getPass(AlterAction action) {
    return switch (action) {
      case DropColumn _, DropConstraint _, DropIdentity _, AlterAction.DropExpression _ ->
          Pass.DROP;
      case SetNotNull change -> change.notNull() ? Pass.SET_NOT_NULL : Pass.DROP;
      case SetDefault change -> change.expression() == null ? Pass.DROP : Pass.OTHER;
      case SetType _ -> Pass.ALTER_TYPE;
      case AddColumn _ -> Pass.ADD_COLUMN;
      case AddConstraint add -> getPass(add.constraint());
      case AddIdentity _,
          ValidateConstraint _,
          RenameColumn _,
          RenameConstraint _,
          AlterAction.SetReplicaIdentity _,
          AlterAction.SetTriggerState _,
          AlterAction.SetColumnHint _,
          AlterAction.ChangeIdentity _,
          SetStorageParameters _ ->
          Pass.OTHER;
    };
  }

  private static Pass getPass(TableConstraint constraint) {
    return switch (constraint) {
      case Check _ -> Pass.ADD_CHECK;
      case PrimaryKey _ -> Pass.ADD_PRIMARY_KEY;
      case Unique _, TableConstraint.Exclusion _ -> Pass.ADD_UNIQUE;
      case TableConstraint.UsingIndex key ->
          key.isPrimaryKey() ? Pass.ADD_PRIMARY_KEY : Pass.ADD_UNIQUE;
      case References _ -> Pass.ADD_FOREIGN_KEY;
    };
  }
}
