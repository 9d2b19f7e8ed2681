package io.kindb.sql.bind;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.Sequence;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.TypeName;
import io.kindb.sql.execution.SequenceCall;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.CastContext;
import io.kindb.sql.expression.ExpressionBinder;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds {@code nextval}, {@code setval}, {@code currval} and {@code lastval}. */
final class SequenceBinder {
  private static final List<SqlType> PARAMETER_TYPES =
      List.of(SqlType.TEXT, SqlType.BIGINT, SqlType.BOOLEAN);

  private SequenceBinder() {}

  /** Binds {@code call}, or returns null if it is not that of a sequence function. */
  static @Nullable BoundExpression bindCall(
      Expression.FunctionCall call, BindContext context, ExpressionBinder binder) {
    SequenceCall.Kind kind = findKind(call);
    if (kind == null) {
      return null;
    }
    CallBinder.checkNoAggregateClause(call);
    var operands = new ArrayList<BoundExpression>();
    for (Expression argument : call.arguments()) {
      BoundExpression bound =
          binder.bind(operands.isEmpty() ? stripRegclassCast(argument) : argument);
      if (operands.isEmpty()
          && (bound.type() == SqlType.REGCLASS
              || bound.type() == SqlType.OID
              || bound.type().isInteger())) {
        bound = context.getCoercer().coerce(bound, SqlType.REGCLASS, CastContext.EXPLICIT);
        bound = context.getCoercer().coerce(bound, SqlType.TEXT, CastContext.EXPLICIT);
      }
      operands.add(
          context
              .getCoercer()
              .coerceArgument(bound, PARAMETER_TYPES.get(operands.size()), call.name().name()));
    }
    Catalog catalog = context.getCatalog();
    Sequence sequence =
        !operands.isEmpty()
                && operands.getFirst() instanceof BoundConstant constant
                && constant.value() instanceof String name
            ? SequenceCall.resolveSequence(catalog, context.getNameScope(), name)
            : null;
    return context.addSlot(new SequenceCall(kind, sequence, operands), SqlType.BIGINT, -1);
  }

  private static SequenceCall.@Nullable Kind findKind(Expression.FunctionCall call) {
    return switch (call.name() + "/" + call.arguments().size()) {
      case "nextval/1" -> SequenceCall.Kind.NEXTVAL;
      case "setval/2", "setval/3" -> SequenceCall.Kind.SETVAL;
      case "currval/1" -> SequenceCall.Kind.CURRVAL;
      case "lastval/0" -> SequenceCall.Kind.LASTVAL;
      default -> null;
    };
  }

  /** Makes {@code 'name'::regclass}, the form in defaults, a constant that is resolved once. */
  private static Expression stripRegclassCast(Expression argument) {
    return argument instanceof Expression.Cast(Expression.Literal literal, TypeName type)
            && literal.kind() == Expression.Literal.Kind.STRING
            && type.equals(TypeName.of("regclass"))
        ? literal
        : argument;
  }
}
