package io.kindb.sql.expression;

import static java.util.Objects.requireNonNull;

import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCategory;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Recognizes and evaluates the expressions whose value depends on the row alone. */
public final class ImmutableExpressions {
  private static final Set<TypeCategory> STATEFUL_TEXT_CATEGORIES =
      EnumSet.of(
          TypeCategory.ARRAY,
          TypeCategory.DATETIME,
          TypeCategory.ENUM,
          TypeCategory.PSEUDO,
          TypeCategory.TIMESPAN);

  private ImmutableExpressions() {}

  /** Applies PostgreSQL's rule for the expressions of an index. */
  public static boolean isImmutable(BoundExpression expression) {
    return !expression.containsMatch(ImmutableExpressions::readsState);
  }

  /** Thread-safe. Throws 54000 for a call that exceeds the step limit of {@link LongCall}. */
  public static @Nullable Object evaluate(BoundExpression expression, @Nullable Object[] row) {
    return expression.evaluate(row, ConstantFolder.UNLIMITED_CONTEXT);
  }

  /** Gives each cast from {@code bigint} to {@code oid} the wrap-around of release 0.4.0. */
  public static BoundExpression wrapOidCasts(BoundExpression expression) {
    return expression.rewrite(
        node -> {
          if (!(node instanceof BoundCast cast)
              || cast.operand().type().getScalarType() != SqlType.BIGINT
              || cast.type().getScalarType() != SqlType.OID) {
            return null;
          }
          // The values of both integer types are Longs, and those of integer still wrap around.
          SqlType source = cast.type().isArray() ? SqlType.INTEGER_ARRAY : SqlType.INTEGER;
          return new BoundCast(
              wrapOidCasts(cast.operand()),
              cast.type(),
              cast.typeModifier(),
              requireNonNull(Casts.findCast(source, cast.type())).conversion());
        });
  }

  private static boolean readsState(BoundExpression node) {
    return switch (node) {
      case BoundCall call when isTextConcatenation(call) ->
          call.operands().stream().anyMatch(operand -> readsState(operand.type(), SqlType.TEXT));
      case BoundCall call -> call.function().volatility() != Volatility.IMMUTABLE;
      case BoundCast cast -> readsState(cast.operand().type(), cast.type());
      default -> false;
    };
  }

  private static boolean isTextConcatenation(BoundCall call) {
    return call.function().signature().parameterTypes().contains(SqlType.ANY_NON_ARRAY)
        && call.function().signature().name().equals("||");
  }

  /** The text of these categories depends on settings or on the catalog. */
  private static boolean readsState(SqlType source, SqlType target) {
    if (source.isArray() && target.isArray()) {
      return readsState(source.getElementType(), target.getElementType());
    }
    return Casts.readsSettings(source, target)
        || (source.getCategory() == TypeCategory.STRING
            && STATEFUL_TEXT_CATEGORIES.contains(target.getCategory()))
        || (target.getCategory() == TypeCategory.STRING
            && STATEFUL_TEXT_CATEGORIES.contains(source.getCategory()));
  }
}
