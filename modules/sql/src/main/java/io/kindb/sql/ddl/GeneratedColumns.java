package io.kindb.sql.ddl;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Column;
import io.kindb.catalog.Generation;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.sql.ast.AlterAction;
import io.kindb.sql.ast.ColumnDefinition;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.expression.BindingScope;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.expression.ImmutableExpressions;
import io.kindb.sql.parser.SqlParser;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Defines and alters the stored generated columns of one table. */
record GeneratedColumns(CatalogDraft draft, StoredExpressions expressions, int tableId) {
  /** Binds a result of {@link Generation#toKeyExpressions} over a row's values. */
  static BoundExpression bindValue(IndexExpressions definition) {
    ExpressionBinder binder =
        BoundIndex.createBinder(BoundIndex.FUNCTIONS, definition.columns(), 0);
    return binder
        .getCoercer()
        .coerceToColumn(
            binder.bind(SqlParser.parseExpression(definition.keys().getFirst().text())),
            definition.columns().getFirst());
  }

  /** Returns the generated columns that read the column {@code inputId}. */
  static List<Column> listReaders(Table table, int inputId) {
    return table.columns().stream()
        .filter(
            column ->
                column.generation() != null && column.generation().listInputIds().contains(inputId))
        .toList();
  }

  /**
   * The table must have all the columns of {@code definitions}, since an expression may read a
   * later one.
   */
  void defineGenerations(List<ColumnDefinition> definitions) {
    Set<String> generatedNames =
        definitions.stream()
            .filter(definition -> definition.generation() != null)
            .map(ColumnDefinition::name)
            .collect(Collectors.toSet());
    for (ColumnDefinition definition : definitions) {
      if (definition.generation() != null) {
        defineGeneration(
            ColumnCommands.resolveColumn(draft.getTable(tableId), definition.name()),
            definition.generation(),
            generatedNames);
      }
    }
  }

  private void defineGeneration(Column column, Expression expression, Set<String> generatedNames) {
    if (column.domain() != null) {
      throw SqlException.createUnsupported("a generated column of a domain");
    }
    Table table = draft.getTable(tableId);
    List<Column> inputs = StoredExpressions.listColumns(table, expression);
    for (Column input : inputs) {
      if (input.generation() != null || generatedNames.contains(input.name())) {
        throw new SqlException(
            SqlState.INVALID_OBJECT_DEFINITION,
            "cannot use generated column \"%s\" in column generation expression"
                .formatted(input.name()));
      }
    }
    Expression qualified = UserTypes.qualifyCasts(draft, expression);
    StoredExpressions.checkStorable(
        draft, qualified, Stream.concat(Stream.of(column), inputs.stream()).toList());
    String text =
        expressions.formatExpression(
            qualified, createProbe(table, column, expressions.getFunctions()));
    Generation generation = createGeneration(table, text);
    BoundExpression value = bindValue(generation.toKeyExpressions(column, table.columns()));
    if (!ImmutableExpressions.isImmutable(value)) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION, "generation expression is not immutable");
    }
    draft.editColumn(tableId, column.id(), builder -> builder.generation = generation);
  }

  static StringLiterals.Probe createProbe(Table table, Column column, FunctionRegistry functions) {
    return (variant, parameters) -> {
      BindingScope scope =
          StoredExpressions.createRowScope(table, variant)
              .withEnumTypes(() -> Column.listEnumTypes(table.columns()));
      var binder = new ExpressionBinder(functions, parameters, scope);
      binder.getCoercer().coerceToColumn(binder.bind(variant), column);
    };
  }

  /** {@code text} has the names of the columns of {@code table}. */
  static Generation createGeneration(Table table, String text) {
    return new Generation(
        text,
        StoredExpressions.listColumns(table, SqlParser.parseExpression(text)).stream()
            .map(input -> new Generation.Input(input.id(), input.name()))
            .toList());
  }

  void dropExpression(AlterAction.DropExpression action) {
    Table table = draft.getTable(tableId);
    Column column = ColumnCommands.resolveColumn(table, action.columnName());
    if (column.generation() == null) {
      draft.skipOrThrow(
          action.ifExists(),
          new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              TableColumn.describeColumn(table, column.name())
                  + " is not a stored generated column"));
    }
    draft.editColumn(tableId, column.id(), builder -> builder.generation = null);
  }

  /** Follows the renaming of {@code input} in the draft. */
  static void renameInput(CatalogDraft draft, int tableId, Column input, String newName) {
    Table table = draft.getTable(tableId);
    for (Column column : listReaders(table, input.id())) {
      String text =
          RenameCommands.renameColumns(
              requireNonNull(column.generation()).expression(), Map.of(input.name(), newName));
      draft.editColumn(
          tableId, column.id(), builder -> builder.generation = createGeneration(table, text));
    }
  }

  static void checkTypeChange(Table table, Column column, boolean keepsValues) {
    if (!listReaders(table, column.id()).isEmpty()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot alter type of a column used by a generated column");
    }
    if (column.generation() != null && !keepsValues) {
      throw SqlException.createUnsupported("converting the values of a generated column");
    }
  }
}
