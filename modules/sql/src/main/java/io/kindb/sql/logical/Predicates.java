package io.kindb.sql.logical;

import io.kindb.sql.execution.ColumnRange;
import io.kindb.sql.execution.SetMembership;
import io.kindb.sql.execution.Subquery;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundArrayComparison;
import io.kindb.sql.expression.BoundCall;
import io.kindb.sql.expression.BoundCast;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundInList;
import io.kindb.sql.expression.BoundNullTest;
import io.kindb.sql.expression.BoundOr;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.expression.ComparisonOperator;
import io.kindb.sql.type.SqlType;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Properties of conditions that decide where a rewrite may evaluate them. */
public record Predicates(SlotTable slots) {
  private static final Set<String> INFALLIBLE_FUNCTIONS =
      Set.of("NOT", "IS DISTINCT FROM", "lower", "upper", "starts_with");

  /** Returns the operand of {@code expression} if that is a NOT, and otherwise null. */
  public static @Nullable BoundExpression findNegated(BoundExpression expression) {
    return switch (expression) {
      case BoundCall call when call.function().signature().name().equals("NOT") ->
          call.operands().getFirst();
      case BoundComparison(var operator, var left, var right)
          when operator == ComparisonOperator.EQUAL && right.equals(BoundConstant.FALSE) ->
          left;
      default -> null;
    };
  }

  static BoundExpression negateCondition(BoundExpression condition) {
    return new BoundComparison(ComparisonOperator.EQUAL, condition, BoundConstant.FALSE);
  }

  /** Removes the cast of a {@code varchar} column to {@code text}, which keeps value and order. */
  public static BoundExpression removeTextCast(BoundExpression expression) {
    return expression instanceof BoundCast cast
            && cast.type() == SqlType.TEXT
            && cast.operand() instanceof BoundColumn column
            && column.type() == SqlType.VARCHAR
        ? column
        : expression;
  }

  /** Returns whether {@code predicate} cannot be true if all of {@code columns} are NULL. */
  boolean rejectsNulls(BoundExpression predicate, ColumnRange columns) {
    return switch (predicate) {
      case BoundAnd(var operands) ->
          operands.stream().anyMatch(operand -> rejectsNulls(operand, columns));
      case BoundOr(var operands) ->
          operands.stream().allMatch(operand -> rejectsNulls(operand, columns));
      case BoundNullTest(var operand, boolean negated) -> negated && yieldsNull(operand, columns);
      case BoundArrayComparison(_, boolean requiresAll, var left, _) ->
          !requiresAll && yieldsNull(left, columns);
      case BoundSlot slot ->
          slots.getSlot(slot) instanceof SetMembership membership
              && yieldsNull(membership.value(), columns);
      default -> yieldsNull(predicate, columns);
    };
  }

  private static boolean yieldsNull(BoundExpression expression, ColumnRange columns) {
    return switch (expression) {
      case BoundColumn column -> columns.contains(column.index());
      case BoundInList list -> yieldsNull(list.operand(), columns);
      case BoundCall call when !call.function().isStrict() -> false;
      case BoundCall _, BoundCast _, BoundComparison _ ->
          expression.operands().stream().anyMatch(operand -> yieldsNull(operand, columns));
      default -> false;
    };
  }

  /**
   * Returns whether {@code expression} has no effect, and raises no error that depends on the row's
   * values. It can then be evaluated for a row that another condition excludes.
   */
  public boolean isInfallible(BoundExpression expression) {
    if (slots.isVolatile(expression) || slots.hasEffects(expression)) {
      return false;
    }
    return hasInfallibleOperations(expression);
  }

  private boolean hasInfallibleOperations(BoundExpression expression) {
    List<BoundExpression> operands =
        switch (expression) {
          case BoundColumn _,
              BoundComparison _,
              BoundAnd _,
              BoundOr _,
              BoundNullTest _,
              BoundInList _,
              BoundArrayComparison _ ->
              expression.operands();
          case BoundCast cast when removeTextCast(cast) instanceof BoundColumn -> List.of();
          case BoundCall call when isInfallibleCall(call) -> call.operands();
          case BoundSlot slot
              when slots.getSlot(slot) instanceof SetMembership
                  || (slots.getSlot(slot) instanceof Subquery query
                      && query.kind() == Subquery.Kind.EXISTS) ->
              slots.getSlot(slot).operands();
          default -> null;
        };
    return operands == null
        ? slots.readsOnly(expression, new BitSet())
        : operands.stream().allMatch(this::hasInfallibleOperations);
  }

  /** Only a pattern that ends with its escape character fails. */
  private static boolean isInfallibleCall(BoundCall call) {
    String name = call.function().signature().name();
    return INFALLIBLE_FUNCTIONS.contains(name)
        || (name.contains("~~")
            && call.operands().getLast() instanceof BoundConstant(String pattern, _, _)
            && !pattern.endsWith("\\"));
  }
}
