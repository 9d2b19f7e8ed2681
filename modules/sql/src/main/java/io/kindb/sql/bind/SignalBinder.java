package io.kindb.sql.bind;

import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.execution.BlockingPidsCall;
import io.kindb.sql.execution.SignalCall;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.CastContext;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds {@code pg_cancel_backend}, {@code pg_terminate_backend} and {@code pg_blocking_pids}. */
final class SignalBinder {
  private SignalBinder() {}

  /** Binds {@code call}, or returns null if it is that of another function. */
  static @Nullable BoundExpression bindCall(
      Expression.FunctionCall call, BindContext context, ExpressionBinder binder) {
    String name = call.name().toString();
    boolean terminates = name.equals("pg_terminate_backend");
    if (terminates && call.arguments().size() == 2) {
      throw SqlException.createUnsupported("pg_terminate_backend with a timeout");
    }
    boolean listsBlockers = name.equals("pg_blocking_pids");
    if (!(terminates || listsBlockers || name.equals("pg_cancel_backend"))
        || call.arguments().size() != 1) {
      return null;
    }
    CallBinder.checkNoAggregateClause(call);
    BoundExpression processId =
        context
            .getCoercer()
            .coerce(
                binder.bindAll(call.arguments()).getFirst(), SqlType.INTEGER, CastContext.IMPLICIT);
    return listsBlockers
        ? context.addSlot(new BlockingPidsCall(List.of(processId)), SqlType.INTEGER_ARRAY, -1)
        : context.addSlot(new SignalCall(terminates, List.of(processId)), SqlType.BOOLEAN, -1);
  }
}
