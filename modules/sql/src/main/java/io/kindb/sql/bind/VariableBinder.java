package io.kindb.sql.bind;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.Procedure;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundParameter;
import io.kindb.sql.expression.BoundSetCall;
import io.kindb.sql.expression.RowValues;
import io.kindb.sql.expression.SetFunction;
import io.kindb.sql.expression.Signature;
import io.kindb.sql.logical.LogicalPlan.ValuesNode;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Resolves the names in a statement of a function that stand for {@link Variables}. */
record VariableBinder(Variables variables) {
  /** Returns what {@code reference} means, given the result of {@code columnFinder}, or null. */
  @Nullable OutputColumn resolveReference(
      Expression.ColumnReference reference, Supplier<@Nullable OutputColumn> columnFinder) {
    if (variables.getConflict() == Procedure.Conflict.USE_VARIABLE) {
      BoundExpression variable = findValue(reference, /* requiresField= */ true);
      if (variable != null) {
        return OutputColumn.of(reference.name(), variable);
      }
    }
    OutputColumn column = columnFinder.get();
    if (column != null && variables.getConflict() != Procedure.Conflict.ERROR) {
      return column;
    }
    BoundExpression variable = findValue(reference, /* requiresField= */ column == null);
    if (variable != null && column != null) {
      throw createAmbiguityError(reference.name());
    }
    return variable == null ? column : OutputColumn.of(reference.name(), variable);
  }

  /** Returns the variable that {@code name.*} means, or null. A FROM item may have the name too. */
  @Nullable BoundExpression resolveStar(QualifiedName name, boolean hasRelation) {
    BoundExpression variable = findRow(name);
    if (variable == null || !hasRelation) {
      return variable;
    }
    return switch (variables.getConflict()) {
      case USE_VARIABLE -> variable;
      case USE_COLUMN -> null;
      case ERROR -> throw createAmbiguityError(name.name() + ".*");
    };
  }

  /** Returns the plan that reads the transition table {@code name}, or null if there is none. */
  @Nullable BoundQuery findTransitionTable(QualifiedName name) {
    BoundExpression variable =
        name.schema() == null
            ? variables.findVariable(null, Variables.getTransitionKey(name.name()))
            : null;
    if (!(variable instanceof BoundParameter(int index, SqlType rowType))) {
      return null;
    }
    var rows =
        new SetFunction(
            Signature.of(name.name(), rowType),
            arguments -> ((Iterable<?>) arguments.getValue(0)).iterator());
    var calls = new CallCollector(0);
    BoundExpression row =
        calls.addSetCall(
            new BoundSetCall(rows, List.of(new BoundParameter(index, SqlType.ANY_ARRAY)), rowType));
    return BoundQuery.project(
        calls.planSetCalls(ValuesNode.ONE_EMPTY_ROW, 0, List.of()), listFields(row));
  }

  private static SqlException createAmbiguityError(String name) {
    return new SqlException(
            SqlState.AMBIGUOUS_COLUMN, "column reference \"%s\" is ambiguous".formatted(name))
        .withField(
            SqlException.Field.DETAIL,
            "It could refer to either a PL/pgSQL variable or a table column.");
  }

  private @Nullable BoundExpression findValue(
      Expression.ColumnReference reference, boolean requiresField) {
    QualifiedName qualifier = reference.table();
    if (qualifier == null) {
      return variables.findVariable(null, reference.name());
    }
    BoundExpression row = findRow(qualifier);
    if (row == null) {
      return qualifier.schema() == null
          ? variables.findVariable(qualifier.name(), reference.name())
          : null;
    }
    OutputColumn field = Scope.findUniqueColumn(listFields(row), reference.name());
    if (field == null && requiresField) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN,
          "record \"%s\" has no field \"%s\"".formatted(qualifier.name(), reference.name()));
    }
    return field == null ? null : field.value();
  }

  /** Returns the variable {@code name} if it holds a row. */
  private @Nullable BoundExpression findRow(QualifiedName name) {
    BoundExpression variable = variables.findVariable(name.schema(), name.name());
    return variable != null && variable.type().isRow() ? variable : null;
  }

  static List<OutputColumn> listFields(BoundExpression row) {
    List<SqlType.Field> fields = row.type().getFields();
    return IntStream.range(0, fields.size())
        .mapToObj(
            index -> OutputColumn.of(fields.get(index).name(), RowValues.selectField(row, index)))
        .toList();
  }
}
