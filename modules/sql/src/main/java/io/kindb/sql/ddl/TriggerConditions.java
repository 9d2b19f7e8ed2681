package io.kindb.sql.ddl;

import io.kindb.catalog.Column;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.Trigger;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Expression.ColumnReference;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.expression.BindingScope;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.expression.FunctionRegistry;
import io.kindb.sql.parser.SqlFormatter;
import io.kindb.sql.parser.SqlParser;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds and rewrites the WHEN conditions of triggers. */
final class TriggerConditions {
  private TriggerConditions() {}

  static StringLiterals.Probe createProbe(
      FunctionRegistry functions, Table table, List<Trigger.Event> events, boolean isForStatement) {
    BoundExpression row = new BoundColumn(0, RoutineTypes.createRowType(table), -1);
    BindingScope scope =
        node -> {
          String name = findRowName(node);
          if (name == null) {
            return null;
          }
          if (isForStatement
              || events.contains(
                  name.equals("old") ? Trigger.Event.INSERT : Trigger.Event.DELETE)) {
            throw new SqlException(
                SqlState.INVALID_OBJECT_DEFINITION,
                "the trigger's WHEN condition cannot reference %s values"
                    .formatted(name.toUpperCase(Locale.ROOT)));
          }
          return node instanceof ColumnReference reference && reference.table() != null
              ? BoundColumn.of(ColumnCommands.resolveColumn(table, reference.name()), 0)
              : row;
        };
    return (variant, parameters) ->
        new ExpressionBinder(
                functions,
                parameters,
                scope.withEnumTypes(() -> Column.listEnumTypes(table.columns())))
            .bindCondition(variant, "WHEN");
  }

  /**
   * Returns {@code condition} with the result of {@code renamer} for each column of OLD and NEW.
   */
  static String renameColumns(String condition, UnaryOperator<String> renamer) {
    Expression expression = SqlParser.parseExpression(condition);
    String renamed =
        SqlFormatter.formatExpression(
            expression,
            node ->
                switch (node) {
                  case ColumnReference(QualifiedName row, String name) when row != null ->
                      new ColumnReference(row, renamer.apply(name));
                  case Expression.FieldSelection(Expression row, String name)
                      when findRowName(row) != null ->
                      new Expression.FieldSelection(row, renamer.apply(name));
                  default -> node;
                });
    return renamed.equals(SqlFormatter.formatExpression(expression)) ? condition : renamed;
  }

  /** Returns "old" or "new" if {@code node} is that row or one of its columns, or else null. */
  private static @Nullable String findRowName(Expression node) {
    String name =
        switch (node) {
          case ColumnReference(QualifiedName qualifier, String column) ->
              qualifier == null ? column : qualifier.name();
          case Expression.Star(QualifiedName qualifier) when qualifier != null -> qualifier.name();
          default -> "";
        };
    return name.matches("old|new") ? name : null;
  }
}
