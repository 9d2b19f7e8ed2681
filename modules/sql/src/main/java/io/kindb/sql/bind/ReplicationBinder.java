package io.kindb.sql.bind;

import io.kindb.sql.ast.Expression;
import io.kindb.sql.execution.ReplicationCall;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.CastContext;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the functions of {@link ReplicationCall}. */
final class ReplicationBinder {
  private static final SqlType SLOT_TYPE =
      SqlType.ofRow(
          List.of(
              new SqlType.Field("slot_name", SqlType.NAME),
              new SqlType.Field("lsn", SqlType.TEXT)));
  private static final List<SqlType> PARAMETER_TYPES =
      List.of(SqlType.TEXT, SqlType.TEXT, SqlType.BOOLEAN);

  private ReplicationBinder() {}

  /** Returns null for a call of another function. */
  static @Nullable BoundExpression bindCall(
      Expression.FunctionCall call, BindContext context, ExpressionBinder binder) {
    ReplicationCall.Kind kind =
        switch (call.name().name() + "/" + call.arguments().size()) {
          case "pg_create_logical_replication_slot/2", "pg_create_logical_replication_slot/3" ->
              ReplicationCall.Kind.PG_CREATE_LOGICAL_REPLICATION_SLOT;
          case "pg_drop_replication_slot/1" -> ReplicationCall.Kind.PG_DROP_REPLICATION_SLOT;
          case "pg_current_wal_lsn/0",
              "pg_current_wal_flush_lsn/0",
              "pg_current_wal_insert_lsn/0" ->
              ReplicationCall.Kind.PG_CURRENT_WAL_LSN;
          default -> null;
        };
    if (kind == null) {
      return null;
    }
    CallBinder.checkNoAggregateClause(call);
    var operands = new ArrayList<BoundExpression>();
    for (BoundExpression argument : binder.bindAll(call.arguments())) {
      operands.add(
          context
              .getCoercer()
              .coerce(argument, PARAMETER_TYPES.get(operands.size()), CastContext.IMPLICIT));
    }
    SqlType resultType =
        switch (kind) {
          case PG_CREATE_LOGICAL_REPLICATION_SLOT -> SLOT_TYPE;
          case PG_DROP_REPLICATION_SLOT -> SqlType.VOID;
          case PG_CURRENT_WAL_LSN -> SqlType.TEXT;
        };
    return context.addSlot(new ReplicationCall(kind, operands), resultType, -1);
  }
}
