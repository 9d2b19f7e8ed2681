package io.kindb.sql.bind;

import io.kindb.catalog.Column;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.ParameterTypes;
import io.kindb.sql.type.SqlType;
import java.util.HashMap;
import java.util.Map;

/**
 * The parameters that take their types from the columns of one VALUES row or SET clause. PostgreSQL
 * refuses a second type there. So does this class, unless the first preserves the client's value.
 */
final class AssignedParameters {
  private final Map<Integer, SqlType> typesByNumber = new HashMap<>();

  /** Returns {@code value}, which is {@code expression} before its coercion to {@code column}. */
  BoundExpression checkValue(Column column, Expression expression, BoundExpression value) {
    if (expression instanceof Expression.Parameter(int number)) {
      SqlType type = SqlType.of(column.type());
      checkType(number, type);
      if (value.type() == SqlType.UNKNOWN && !ParameterTypes.preservesInput(type)) {
        typesByNumber.put(number, type);
      }
    } else if (expression instanceof Expression.Cast(Expression.Parameter(int number), _)) {
      checkType(number, value.type());
    }
    return value;
  }

  private void checkType(int number, SqlType type) {
    SqlType firstType = typesByNumber.get(number);
    if (firstType != null && firstType.getOid() != type.getOid()) {
      throw ParameterTypes.createInconsistentTypesError(number, firstType, type);
    }
  }
}
