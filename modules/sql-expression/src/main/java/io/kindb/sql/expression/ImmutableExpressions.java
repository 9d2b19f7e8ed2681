package io.kindb.sql.expression;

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
