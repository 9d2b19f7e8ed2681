package io.kindb.sql.bind;

import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.execution.BlockingPidsCall;
import io.kindb.sql.execution.ClusterFunctionCall;
import io.kindb.sql.execution.SignalCall;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.CastContext;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.system.ClusterFunction;
import io.kindb.sql.type.SqlType;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds the functions that call other nodes: signals, {@code pg_blocking_pids} and each {@link
 * ClusterFunction}.
 */
final class SignalBinder {
  private SignalBinder() {}

  /** Binds {@code call}, or returns null if it is that of another function. */
  static @Nullable BoundExpression bindCall(
      Expression.FunctionCall call, BindContext context, ExpressionBinder binder) {
    String name = call.name().toString();
    ClusterFunction function = context.findClusterFunction(name);
    if (function != null) {
      return bindClusterFunction(function, call, context, binder);
    }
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

  private static BoundExpression bindClusterFunction(
      ClusterFunction function,
      Expression.FunctionCall call,
      BindContext context,
      ExpressionBinder binder) {
    List<SqlType> types = function.parameterTypes();
    if (call.arguments().size() != types.size()) {
      throw SqlException.createUnsupported(
          call.name() + " with " + call.arguments().size() + " arguments");
    }
    CallBinder.checkNoAggregateClause(call);
    List<BoundExpression> arguments = binder.bindAll(call.arguments());
    List<BoundExpression> operands =
        IntStream.range(0, types.size())
            .mapToObj(
                index ->
                    context
                        .getCoercer()
                        .coerce(arguments.get(index), types.get(index), CastContext.IMPLICIT))
            .toList();
    return context.addSlot(new ClusterFunctionCall(function, operands), function.resultType(), -1);
  }
}
