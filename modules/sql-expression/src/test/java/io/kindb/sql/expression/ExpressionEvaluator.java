package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import io.kindb.sql.parser.SqlParser;
import io.kindb.sql.type.IntervalStyle;
import io.kindb.sql.type.OutputStyle;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.lang.reflect.Proxy;
import java.time.ZoneId;

/** Binds and evaluates expressions that read no row, in a context that has only a time zone. */
final class ExpressionEvaluator {
  static final ZoneId ZONE = ZoneId.of("America/New_York");
  static final FunctionRegistry REGISTRY = BuiltinFunctions.createRegistry();

  private ExpressionEvaluator() {}

  static EvaluationContext createContext(CandidateCache cache) {
    return (EvaluationContext)
        Proxy.newProxyInstance(
            EvaluationContext.class.getClassLoader(),
            new Class<?>[] {EvaluationContext.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getTimeZone" -> ZONE;
                  case "getOutputStyle" -> new OutputStyle(ZONE, IntervalStyle.POSTGRES);
                  case "findCandidateCache" -> cache;
                  case "recordWork", "addOperandBytes", "reserveTemporaryBytes" -> null;
                  default -> throw new AssertionError("unexpected call of " + method);
                });
  }

  static ExpressionBinder createBinder() {
    return new ExpressionBinder(REGISTRY, ParameterTypes.createEmpty(), BindingScope.EMPTY);
  }

  static BoundExpression bindExpression(String sql) {
    ExpressionBinder binder = createBinder();
    return binder.getCoercer().resolveUnknown(binder.bind(SqlParser.parseExpression(sql)));
  }

  /** Returns {@code type <text>}, {@code type NULL} or {@code error SQLSTATE}. */
  static String describeResult(String sql) {
    try {
      BoundExpression expression = bindExpression(sql);
      return describeValue(
          expression.type(), expression.evaluate(new Object[0], createContext(null)));
    } catch (SqlException error) {
      return "error " + error.getSqlState().getCode();
    }
  }

  static String describeValue(SqlType type, Object value) {
    return type.getSqlName()
        + " "
        + (value == null ? "NULL" : "<" + TypeCodec.of(type).formatText(value, ZONE) + ">");
  }
}
