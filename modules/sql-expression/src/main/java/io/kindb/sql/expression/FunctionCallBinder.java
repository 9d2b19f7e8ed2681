package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.type.ModifiedType;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCategory;
import java.util.List;
import java.util.Locale;

/**
 * Binds the function-call syntax: scalar functions, conditional expressions and function-style
 * casts.
 */
record FunctionCallBinder(
    FunctionRegistry registry,
    TypeCoercer coercer,
    ComparisonBinder comparisons,
    CallResolver calls) {
  BoundExpression bindCall(Expression.FunctionCall call, List<BoundExpression> arguments) {
    String name = call.name().toString();
    checkScalarCall(call, name);
    if (name.equals("coalesce") && !arguments.isEmpty()) {
      List<BoundExpression> operands = coercer.coerceToCommonType(arguments, "COALESCE");
      return TypeCoercer.keepCommonModifier(new BoundCoalesce(operands), operands);
    }
    if (name.equals("greatest") || name.equals("least")) {
      List<BoundExpression> operands =
          coercer.coerceToCommonType(arguments, name.toUpperCase(Locale.ROOT));
      return TypeCoercer.keepCommonModifier(calls.resolveCall(name, operands), operands);
    }
    if (name.equals("nullif") && arguments.size() == 2) {
      return comparisons.bindNullIf(arguments.get(0), arguments.get(1));
    }
    if (arguments.size() == 1
        && arguments.getFirst().type().isRow()
        && registry.getScalarFunctions(name).stream().noneMatch(FunctionCallBinder::acceptsRow)
        && arguments.getFirst().type().getFields().stream()
            .anyMatch(field -> field.name().equals(name))) {
      return RowValues.selectField(arguments.getFirst(), name);
    }
    if (arguments.size() == 1 && ModifiedType.isTypeName(name)) {
      SqlType target = ModifiedType.resolve(TypeName.of(name), List::of).type();
      return coercer.coerceByCall(arguments.getFirst(), target);
    }
    return calls.resolveCall(name, arguments);
  }

  private static boolean acceptsRow(ScalarFunction function) {
    return function.signature().parameterTypes().stream()
        .limit(1)
        .anyMatch(type -> type.getCategory() == TypeCategory.PSEUDO);
  }

  private void checkScalarCall(Expression.FunctionCall call, String name) {
    if (registry.isAggregate(name) && call.window() == null) {
      throw new SqlException(
          SqlState.GROUPING_ERROR, "aggregate functions are not allowed in this context");
    }
    if (registry.isSetFunction(name) || call.window() != null) {
      throw SqlException.createUnsupported("a call of " + name + " in this context");
    }
    boolean hasAggregateClause =
        call.star() || call.distinct() || !call.orderBy().isEmpty() || call.filter() != null;
    if (hasAggregateClause && !registry.getScalarFunctions(name).isEmpty()) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, name + " is not an aggregate function");
    }
  }
}
