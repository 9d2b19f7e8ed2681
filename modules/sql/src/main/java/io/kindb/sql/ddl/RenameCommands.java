package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.Table;
import io.kindb.catalog.View;
import io.kindb.sql.ast.AlterAction.RenameColumn;
import io.kindb.sql.ast.AlterAction.RenameConstraint;
import io.kindb.sql.ast.DdlCommand.RelationKind;
import io.kindb.sql.ast.DdlCommand.Rename;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.ColumnReference;
import io.kindb.sql.parser.SqlFormatter;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;

/** Renames relations, columns and constraints, and rewrites the stored text that names them. */
final class RenameCommands {
  private final CatalogDraft draft;

  RenameCommands(CatalogDraft draft) {
    this.draft = draft;
  }

  /** As in PostgreSQL, ALTER TABLE and ALTER INDEX rename a relation of any kind. */
  void renameRelation(Rename command) {
    CatalogRelation relation = draft.resolveRelation(command.name(), command.ifExists());
    if (relation == null) {
      return;
    }
    if ((command.kind() == RelationKind.SEQUENCE || command.kind() == RelationKind.VIEW)
        && relation.getKind() != command.kind()) {
      throw CatalogDraft.createWrongKindError(relation, command.kind());
    }
    String newName = command.newName();
    draft.claimRelationName(relation.getNamespace(), newName, false);
    switch (relation) {
      case CatalogRelation.OfTable(Table table) -> {
        draft.claimTypeName(CatalogRelation.qualifyName(table.namespace(), newName));
        draft.editTable(table.id(), builder -> builder.name = newName);
        RegclassConstants.renameRelation(draft, relation, newName);
      }
      case CatalogRelation.OfIndex index -> renameIndex(index, newName);
      case CatalogRelation.OfSequence(Sequence sequence) -> renameSequence(sequence, newName);
      case CatalogRelation.OfView(View view) -> {
        draft.claimTypeName(CatalogRelation.qualifyName(view.namespace(), newName));
        draft.putObject(view.withName(newName));
        RegclassConstants.renameRelation(draft, relation, newName);
      }
    }
  }

  void renameColumn(int tableId, RenameColumn action) {
    Table table = draft.getTable(tableId);
    Column column = ColumnCommands.resolveColumn(table, action.columnName());
    TableColumn.refuseSystemName(action.newName());
    if (table.findColumn(action.newName()) != null) {
      throw TableColumn.createDuplicateError(table, action.newName());
    }
    draft.editColumn(tableId, column.id(), builder -> builder.name = action.newName());
    GeneratedColumns.renameInput(draft, tableId, column, action.newName());
    draft.editTable(
        tableId,
        builder ->
            builder.mapIndexTexts(
                column.id(), text -> renameColumns(text, Map.of(column.name(), action.newName()))));
    for (CheckConstraint check : table.checks()) {
      String text = renameColumns(check.expression(), Map.of(column.name(), action.newName()));
      draft.editTable(
          tableId, builder -> builder.replaceCheck(check, check.name(), text, check.validated()));
    }
  }

  void renameConstraint(int tableId, RenameConstraint action) {
    CatalogConstraint constraint =
        requireNonNull(ConstraintCommands.resolveConstraint(draft, tableId, action.name(), false));
    String newName = action.newName();
    ConstraintCommands.claimName(
        draft, tableId, newName, constraint instanceof CatalogConstraint.OfKey);
    switch (constraint) {
      case CatalogConstraint.OfKey(CatalogRelation.OfIndex key) -> renameIndex(key, newName);
      case CatalogConstraint.OfCheck(Table _, CheckConstraint check) ->
          draft.editTable(
              tableId,
              table -> table.replaceCheck(check, newName, check.expression(), check.validated()));
      case CatalogConstraint.OfForeignKey(Table _, ForeignKey key, Table _) ->
          draft.putForeignKey(key.withName(newName));
    }
  }

  private void renameIndex(CatalogRelation.OfIndex relation, String newName) {
    Index index = relation.index();
    if (index.constraint()) {
      ConstraintCommands.claimName(draft, relation.table().id(), newName, true);
    }
    draft.editTable(
        relation.table().id(),
        table -> {
          if (relation.isPrimaryKey()) {
            table.primaryKeyName = newName;
          } else {
            table.indexes.set(table.indexes.indexOf(index), index.withName(newName));
          }
        });
    RegclassConstants.renameRelation(draft, relation, newName);
  }

  private void renameSequence(Sequence sequence, String newName) {
    draft.putSequence(sequence.withIdentity(sequence.id(), newName));
    RegclassConstants.renameRelation(draft, new CatalogRelation.OfSequence(sequence), newName);
    for (TableColumn dependent :
        SequenceReferences.listDependentColumns(draft.getCatalog(), sequence)) {
      String text =
          replaceNode(
              requireNonNull(dependent.column().defaultExpression()),
              SequenceReferences.createNextValueCall(sequence),
              SequenceReferences.createNextValueCall(draft.getSequence(sequence.id())));
      draft.editColumn(
          dependent.table().id(),
          dependent.column().id(),
          column -> column.defaultExpression = text);
    }
  }

  /** Returns {@code text} with each column that is a key of {@code newNames} renamed. */
  static String renameColumns(String text, Map<String, String> newNames) {
    return renameColumns(text, newNames, Map.of());
  }

  /** Also casts each column whose present name is a key of {@code castTypes}. */
  static String renameColumns(
      String text, Map<String, String> newNames, Map<String, ColumnType> castTypes) {
    // The formatter also maps the operand of a cast that the mapping has returned.
    Set<Expression> castOperands = Collections.newSetFromMap(new IdentityHashMap<>());
    return SqlFormatter.formatExpression(
        SqlParser.parseExpression(text),
        node -> {
          if (!(node instanceof ColumnReference column) || castOperands.contains(node)) {
            return node;
          }
          var renamed =
              new ColumnReference(null, newNames.getOrDefault(column.name(), column.name()));
          castOperands.add(renamed);
          ColumnType type = castTypes.get(column.name());
          return type == null
              ? renamed
              : new Expression.Cast(renamed, ModifiedType.createTypeName(SqlType.of(type)));
        });
  }

  private static String replaceNode(String text, Expression original, Expression replacement) {
    return SqlFormatter.formatExpression(
        SqlParser.parseExpression(text), node -> node.equals(original) ? replacement : node);
  }
}
