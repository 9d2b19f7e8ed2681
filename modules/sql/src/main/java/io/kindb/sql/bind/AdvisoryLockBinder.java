package io.kindb.sql.bind;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.execution.AdvisoryLockCall;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.CastContext;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds {@code pg_advisory_lock} and the related functions. */
final class AdvisoryLockBinder {
  private AdvisoryLockBinder() {}

  /** Binds {@code call}, or returns null if it is not that of an advisory lock function. */
  static @Nullable BoundExpression bindCall(
      Expression.FunctionCall call, BindContext context, ExpressionBinder binder) {
    AdvisoryLockCall.Kind kind = findKind(call);
    if (kind == null) {
      return null;
    }
    CallBinder.checkNoAggregateClause(call);
    SqlType keyType = call.arguments().size() == 1 ? SqlType.BIGINT : SqlType.INTEGER;
    List<BoundExpression> operands =
        binder.bindAll(call.arguments()).stream()
            .map(operand -> context.getCoercer().coerce(operand, keyType, CastContext.IMPLICIT))
            .toList();
    return context.addSlot(new AdvisoryLockCall(kind, operands), kind.getResultType(), -1);
  }

  private static AdvisoryLockCall.@Nullable Kind findKind(Expression.FunctionCall call) {
    int argumentCount = call.arguments().size();
    for (AdvisoryLockCall.Kind kind : AdvisoryLockCall.Kind.values()) {
      boolean takesKey = kind != AdvisoryLockCall.Kind.PG_ADVISORY_UNLOCK_ALL;
      if (kind.name().equalsIgnoreCase(call.name().toString())
          && (takesKey ? argumentCount == 1 || argumentCount == 2 : argumentCount == 0)) {
        return kind;
      }
    }
    return null;
  }
}
