package io.kindb.sql.execution;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.HeapSizes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.ImmutableExpressions;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.RowFormula;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates the expressions of an {@link Update} again, after its statement has ended. */
final class UpdateFormula implements RowFormula {
  private static final int NODE_BYTES = 64;

  /** Catalog versions share their unchanged elements, so an earlier one retains references. */
  private static final int CATALOG_BYTES_PER_TABLE = 16;

  private final ExecutionServices services;
  private final SessionContext session;
  private final SessionInputs inputs;
  private final @Nullable Object[] parameters;
  private final CopyInput copyInput;
  private final BoundExpression condition;
  private final List<Integer> columnIds;
  private final List<BoundExpression> assignedValues;

  /** Null if all expressions are immutable. */
  private final @Nullable Catalog catalog;

  /** {@code assignedValues} has an expression for each of {@code columnIds}. None reads a slot. */
  UpdateFormula(
      Frame frame,
      BoundExpression condition,
      List<Integer> columnIds,
      List<BoundExpression> assignedValues) {
    Invocation invocation = frame.getExecution().getInvocation();
    services = frame.getExecution().getServices();
    session = invocation.session();
    inputs = session.copyInputs(frame.getInputs());
    parameters = invocation.parameters().clone();
    copyInput = invocation.copyInput();
    this.condition = condition;
    this.columnIds = columnIds;
    this.assignedValues = assignedValues;
    boolean isImmutable =
        ImmutableExpressions.isImmutable(condition)
            && assignedValues.stream().allMatch(ImmutableExpressions::isImmutable);
    catalog = isImmutable ? null : frame.getCatalog();
  }

  @Override
  public Promise<Unit> applyToRows(
      List<@Nullable Object[]> rowValues, RowAccess statement, Cancellation cancellation) {
    var execution =
        new StatementExecution(
            services,
            new Invocation(session, statement, parameters, cancellation, copyInput),
            List.of());
    execution.setInputs(inputs);
    execution.setFixedCatalog(catalog);
    Frame frame = execution.getRootFrame();
    return Promise.start(() -> frame.evaluateRows(rowValues, row -> assignValues(frame, row)))
        .then(_ -> execution.awaitNextIteration())
        .andFinally(execution::close);
  }

  private Unit assignValues(Frame frame, @Nullable Object[] row) {
    if (condition.isSatisfied(row, frame)) {
      @Nullable Object[] values = frame.evaluateAll(assignedValues, row);
      for (int index = 0; index < values.length; index++) {
        row[columnIds.get(index)] = values[index];
      }
    }
    return Unit.VALUE;
  }

  @Override
  public long estimateBytes() {
    return HeapSizes.estimateRowBytes(parameters)
        + (catalog == null ? 0 : (long) CATALOG_BYTES_PER_TABLE * catalog.tables().size())
        + estimateExpressionBytes(condition)
        + assignedValues.stream().mapToLong(UpdateFormula::estimateExpressionBytes).sum();
  }

  private static long estimateExpressionBytes(BoundExpression expression) {
    long byteCount = NODE_BYTES;
    if (expression instanceof BoundConstant constant) {
      byteCount += HeapSizes.estimateValueBytes(constant.value());
    }
    for (BoundExpression operand : expression.operands()) {
      byteCount += estimateExpressionBytes(operand);
    }
    return byteCount;
  }
}
