package io.kindb.sql.execution;

import io.kindb.catalog.Schema;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundCast;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.expression.ImmutableExpressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT of one row, whose successive runs can become one INSERT of all their rows. Each run
 * computes its values at once. Only one column's {@code nextval}, the constraints and the write are
 * postponed, and none of them depends on the session or on a later row.
 *
 * @param values an expression for each column id
 * @param slots empty, or the one call of {@code nextval}
 */
public record InsertTemplate(
    List<BoundExpression> values, List<Slot> slots, RowConstraints constraints) {
  /** Returns null unless the plan, which must use no function or trigger, has that form. */
  public static @Nullable InsertTemplate findTemplate(Operator root, List<Slot> slots) {
    if (!(root instanceof Insert(Values(var rows), RowConstraints constraints))
        || rows.size() != 1
        || slots.size() > 1
        || !slots.stream().allMatch(InsertTemplate::isNextValueCall)) {
      return null;
    }
    boolean hasIndependentRows =
        rows.getFirst().stream().filter(InsertTemplate::readsSlot).count() == slots.size()
            && rows.getFirst().stream().filter(InsertTemplate::isSlotValue).count() == slots.size()
            && constraints.checks().stream()
                .allMatch(check -> ImmutableExpressions.isImmutable(check.condition()))
            && constraints.table().getParentEdges().stream()
                .noneMatch(edge -> edge.getParent().getId() == constraints.table().getId());
    return hasIndependentRows ? new InsertTemplate(rows.getFirst(), slots, constraints) : null;
  }

  /** Yields the row of one run, with NULL in place of the sequence's value. */
  public Promise<@Nullable Object[]> computeRow(Frame frame) {
    List<BoundExpression> immediateValues =
        values.stream()
            .map(value -> isSlotValue(value) ? new BoundConstant(null, value.type()) : value)
            .toList();
    return frame.<@Nullable Object[]>evaluateOnce(row -> frame.evaluateAll(immediateValues, row));
  }

  public boolean hasSequenceValue(int columnId) {
    return isSlotValue(values.get(columnId));
  }

  public boolean sharesSequence(InsertTemplate other) {
    return !slots.isEmpty() && !other.slots.isEmpty() && getSequenceId() == other.getSequenceId();
  }

  private int getSequenceId() {
    return Objects.requireNonNull(((SequenceCall) slots.getFirst()).sequence()).originalId();
  }

  /**
   * Returns the operator that inserts results of {@link #computeRow}. The table's definition must
   * be the same in {@code schema}.
   */
  public Operator createInsert(List<@Nullable Object[]> rows, Schema schema) {
    var expressionRows = new ArrayList<List<BoundExpression>>(rows.size());
    for (@Nullable Object[] row : rows) {
      expressionRows.add(
          IntStream.range(0, row.length)
              .mapToObj(
                  id ->
                      isSlotValue(values.get(id))
                          ? values.get(id)
                          : new BoundConstant(row[id], values.get(id).type()))
              .toList());
    }
    return new Insert(
        new Values(expressionRows),
        new RowConstraints(
            schema.getTable(constraints.table().getId()),
            constraints.checks(),
            constraints.assignedColumnIds(),
            constraints.domainTestsByColumnId()));
  }

  /** Returns {@code slots} with the sequence's definition in {@code schema}. */
  public List<Slot> adaptSlots(Schema schema) {
    return slots.stream().map(slot -> adaptCall((SequenceCall) slot, schema)).toList();
  }

  private static Slot adaptCall(SequenceCall call, Schema schema) {
    Sequence planned = Objects.requireNonNull(call.sequence());
    return schema.getCatalog().sequences().stream()
        .filter(sequence -> sequence.originalId() == planned.originalId())
        .findFirst()
        .map(sequence -> new SequenceCall(call.kind(), sequence, call.operands()))
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "sequence \"%s\" was dropped during the statement".formatted(planned.name())));
  }

  private static boolean isNextValueCall(Slot slot) {
    return slot instanceof SequenceCall call
        && call.kind() == SequenceCall.Kind.NEXTVAL
        && call.sequence() != null
        && call.operands().stream().allMatch(BoundConstant.class::isInstance);
  }

  private static boolean readsSlot(BoundExpression value) {
    return value.containsMatch(BoundSlot.class::isInstance);
  }

  private static boolean isSlotValue(BoundExpression value) {
    return value instanceof BoundSlot
        || (value instanceof BoundCast cast
            && cast.type().isInteger()
            && isSlotValue(cast.operand()));
  }
}
