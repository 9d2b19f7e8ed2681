package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.ValueOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code CASE subject WHEN ...}, which evaluates the subject once. {@code operands} start with the
 * subject and end with the ELSE result, which may be a {@link Subject}. Between them are three for
 * each branch: a {@link Subject} that is converted to compare with the candidate, the candidate,
 * and the result.
 */
public record BoundSimpleCase(List<BoundExpression> operands) implements BoundExpression {
  /** The value of the subject. It is evaluated on a row that holds only that value. */
  public record Subject(SqlType type) implements BoundExpression {
    @Override
    public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
      return row[0];
    }
  }

  @Override
  public SqlType type() {
    return operands.getLast().type();
  }

  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    @Nullable Object[] subjectRow = {operands.getFirst().evaluate(row, context)};
    for (int index = 1; subjectRow[0] != null && index + 1 < operands.size(); index += 3) {
      BoundExpression subject = operands.get(index);
      if (ValueOrder.compareNullsLast(
              subject.type(),
              subject.evaluate(subjectRow, context),
              operands.get(index + 1).evaluate(row, context))
          == 0) {
        return operands.get(index + 2).evaluate(row, context);
      }
    }
    BoundExpression elseResult = operands.getLast();
    return elseResult.evaluate(elseResult instanceof Subject ? subjectRow : row, context);
  }

  @Override
  public BoundExpression withOperands(List<BoundExpression> newOperands) {
    return new BoundSimpleCase(newOperands);
  }
}
