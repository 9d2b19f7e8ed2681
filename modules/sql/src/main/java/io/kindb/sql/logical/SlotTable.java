package io.kindb.sql.logical;

import io.kindb.sql.execution.SequenceCall;
import io.kindb.sql.execution.Slot;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/** The slots of one statement, and the properties of expressions that depend on them. */
public final class SlotTable {
  private final List<Slot> slots = new ArrayList<>();

  public BoundSlot addSlot(Slot slot, SqlType type, int typeModifier) {
    slots.add(slot);
    return new BoundSlot(slots.size() - 1, type, typeModifier);
  }

  public Slot getSlot(BoundSlot reference) {
    return slots.get(reference.index());
  }

  /** Returns a view, which grows with the table. */
  public List<Slot> listSlots() {
    return Collections.unmodifiableList(slots);
  }

  /**
   * Returns the columns of the current row that {@code expressions} read, also through subqueries.
   */
  public BitSet collectColumns(List<BoundExpression> expressions) {
    var columns = new BitSet();
    for (BoundExpression expression : expressions) {
      switch (expression) {
        case BoundColumn column -> columns.set(column.index());
        case BoundSlot slot -> columns.or(collectColumns(getSlot(slot).operands()));
        default -> columns.or(collectColumns(expression.operands()));
      }
    }
    return columns;
  }

  /** Returns whether {@code expression} reads no column outside {@code columns}. */
  public boolean readsOnly(BoundExpression expression, BitSet columns) {
    BitSet readColumns = collectColumns(List.of(expression));
    readColumns.andNot(columns);
    return readColumns.isEmpty();
  }

  /** Returns whether an additional or an omitted evaluation has no effect and reads no table. */
  public boolean isRepeatable(BoundExpression expression) {
    return !expression.isVolatile()
        && !expression.containsMatch(
            node -> node instanceof BoundSlot slot && !(getSlot(slot) instanceof Slot.Argument));
  }

  public boolean isVolatile(BoundExpression expression) {
    return expression.isVolatile()
        || expression.containsMatch(
            node ->
                node instanceof BoundSlot slot
                    && getSlot(slot) instanceof SequenceCall call
                    && call.kind() == SequenceCall.Kind.NEXTVAL);
  }

  public boolean readsOnlyOuterColumns(BoundExpression conjunct) {
    return conjunct.containsMatch(
            node -> node instanceof BoundSlot slot && getSlot(slot) instanceof Slot.Argument)
        && isRepeatable(conjunct)
        && readsOnly(conjunct, new BitSet());
  }
}
