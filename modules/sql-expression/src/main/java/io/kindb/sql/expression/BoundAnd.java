package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A conjunction under three-valued logic. The binder flattens nested conjunctions. */
public record BoundAnd(List<BoundExpression> operands) implements BoundExpression {
  /** Returns the conjunction of {@code predicates}, flattened. That of none is true. */
  public static BoundExpression combine(List<BoundExpression> predicates) {
    var conjuncts = new ArrayList<BoundExpression>();
    predicates.forEach(predicate -> conjuncts.addAll(splitConjuncts(predicate)));
    return conjuncts.size() == 1 ? conjuncts.getFirst() : new BoundAnd(List.copyOf(conjuncts));
  }

  /** Returns the predicates whose conjunction is {@code predicate}. */
  public static List<BoundExpression> splitConjuncts(BoundExpression predicate) {
    return predicate instanceof BoundAnd conjunction ? conjunction.operands : List.of(predicate);
  }

  @Override
  public SqlType type() {
    return SqlType.BOOLEAN;
  }

  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    ValueLimits.recordOperands(operands.size(), context);
    return ThreeValuedLogic.combine(false, operands, operand -> operand.evaluate(row, context));
  }

  @Override
  public BoundExpression withOperands(List<BoundExpression> newOperands) {
    return new BoundAnd(newOperands);
  }
}
