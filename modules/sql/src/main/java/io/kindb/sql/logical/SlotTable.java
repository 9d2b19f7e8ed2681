package io.kindb.sql.logical;

import io.kindb.catalog.SqlException;
import io.kindb.sql.execution.Effects;
import io.kindb.sql.execution.RoutineCall;
import io.kindb.sql.execution.SequenceCall;
import io.kindb.sql.execution.SetMembership;
import io.kindb.sql.execution.Slot;
import io.kindb.sql.execution.Subquery;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The slots of one statement, and the properties of expressions that depend on them. */
public final class SlotTable {
  private final List<Slot> slots = new ArrayList<>();
  private final List<LogicalPlan> subplans = new ArrayList<>();
  private final BitSet volatileSubplanIndexes = new BitSet();

  /** Returns a table with the same slots and subplans, to which one optimization adds its own. */
  public SlotTable copyTable() {
    var copy = new SlotTable();
    copy.slots.addAll(slots);
    copy.subplans.addAll(subplans);
    copy.volatileSubplanIndexes.or(volatileSubplanIndexes);
    return copy;
  }

  public BoundSlot addSlot(Slot slot, SqlType type, int typeModifier) {
    slots.add(slot);
    return new BoundSlot(slots.size() - 1, type, typeModifier);
  }

  /** Adds the slot through which a frame reads {@code value}, its argument at {@code index}. */
  public BoundSlot addArgument(int index, BoundExpression value) {
    return addSlot(new Slot.Argument(index), value.type(), value.typeModifier());
  }

  /** Adds the slots of {@code value IN (elements)}, where {@code elements} is not correlated. */
  public BoundSlot addMembership(
      BoundExpression value, LogicalPlan elements, SqlType elementType, Effects effects) {
    var set =
        new Subquery(Subquery.Kind.SET, addSubplan(elements), value.type(), List.of(), effects);
    BoundSlot array = addSlot(set, elementType.getListType(), -1);
    return addSlot(new SetMembership(value, set, array), SqlType.BOOLEAN, -1);
  }

  /** Adds a copy of a subquery's or a stored function's slot, with other {@code operands}. */
  public BoundSlot copySlot(BoundSlot reference, List<BoundExpression> operands) {
    Slot copy =
        switch (getSlot(reference)) {
          case SetMembership set ->
              new SetMembership(operands.getFirst(), set.query(), set.elements());
          case Subquery query ->
              new Subquery(
                  query.kind(), query.planIndex(), query.type(), operands, query.effects());
          case RoutineCall call ->
              new RoutineCall(call.routine(), call.effects(), operands, call.resultType());
          default ->
              throw SqlException.createUnsupported("GROUPING in an argument of this function");
        };
    return addSlot(copy, reference.type(), reference.typeModifier());
  }

  /** Adds the plan of a subquery in an expression, and returns its index. */
  public int addSubplan(LogicalPlan plan) {
    subplans.add(plan);
    return subplans.size() - 1;
  }

  public LogicalPlan getSubplan(Subquery query) {
    return subplans.get(query.planIndex());
  }

  /** Returns a view, which grows with the table. A plan follows those of its subqueries. */
  public List<LogicalPlan> listSubplans() {
    return Collections.unmodifiableList(subplans);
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
            node -> node instanceof BoundSlot slot && isVolatile(getSlot(slot)));
  }

  private boolean isVolatile(Slot slot) {
    return slot instanceof RoutineCall call
        ? call.routine().isVolatile() || call.operands().stream().anyMatch(this::isVolatile)
        : slot instanceof SequenceCall sequenceCall
            && sequenceCall.kind() == SequenceCall.Kind.NEXTVAL;
  }

  public boolean readsOnlyOuterColumns(BoundExpression conjunct) {
    return conjunct.containsMatch(
            node -> node instanceof BoundSlot slot && getSlot(slot) instanceof Slot.Argument)
        && isRepeatable(conjunct)
        && readsOnly(conjunct, new BitSet());
  }

  /**
   * Returns whether {@code expression}, or an operand of its subqueries, reads the enclosing row.
   */
  public boolean readsArgument(BoundExpression expression) {
    return findSlots(expression).anyMatch(Slot.Argument.class::isInstance);
  }

  /** Returns the subqueries that {@code expression} runs, without those that these run. */
  public Stream<Subquery> findSubqueries(BoundExpression expression) {
    return findSlots(expression)
        .map(slot -> slot instanceof SetMembership membership ? membership.query() : slot)
        .filter(Subquery.class::isInstance)
        .map(Subquery.class::cast);
  }

  /** Returns whether {@code expression} may make a call with an effect, also through a subquery. */
  public boolean hasEffects(BoundExpression expression) {
    return findSlots(expression)
            .anyMatch(
                slot ->
                    !(slot instanceof Slot.Argument
                            || slot instanceof Subquery
                            || slot instanceof SetMembership)
                        || slot.operands().stream().anyMatch(BoundExpression::isVolatile))
        || findSubqueries(expression).anyMatch(this::isVolatileSubquery);
  }

  boolean isVolatileSubquery(Subquery query) {
    return volatileSubplanIndexes.get(query.planIndex());
  }

  /**
   * Records that the last subplan has a lock or a volatile call, so that no rewrite may repeat it.
   */
  public void recordVolatileSubplan() {
    volatileSubplanIndexes.set(subplans.size() - 1);
  }

  private Stream<Slot> findSlots(BoundExpression expression) {
    var found = new ArrayList<Slot>();
    collectSlots(expression, found);
    return found.stream();
  }

  private void collectSlots(BoundExpression expression, List<Slot> found) {
    List<BoundExpression> operands = expression.operands();
    if (expression instanceof BoundSlot reference) {
      found.add(getSlot(reference));
      operands = found.getLast().operands();
    }
    for (BoundExpression operand : operands) {
      collectSlots(operand, found);
    }
  }
}
