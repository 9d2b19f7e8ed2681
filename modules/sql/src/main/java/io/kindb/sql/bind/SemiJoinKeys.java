package io.kindb.sql.bind;

import io.kindb.sql.execution.SetMembership;
import io.kindb.sql.execution.Slot;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.logical.SlotTable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The values that a statement's IN and EXISTS conditions equate with those of a subquery's row. */
final class SemiJoinKeys {
  private final SlotTable slots;
  private final Map<BoundSlot, List<BoundExpression>> keysBySlot = new HashMap<>();
  private final Set<BoundSlot> stableSubqueries = new HashSet<>();

  /** {@code slots} grows while the statement is planned. */
  SemiJoinKeys(SlotTable slots) {
    this.slots = slots;
  }

  /** Records that another evaluation of {@code slot} on a row has the same result and no effect. */
  void recordStableSubquery(BoundSlot slot) {
    stableSubqueries.add(slot);
  }

  /**
   * Records that PostgreSQL plans {@code slot} as a semi-join if it is a conjunct, and that {@code
   * keys} of the enclosing row must equal values of the joined row.
   */
  void recordKeys(BoundSlot slot, List<BoundExpression> keys) {
    keysBySlot.put(slot, keys.stream().filter(this::isStable).toList());
  }

  List<BoundExpression> listKeys(BoundExpression conjunct) {
    return conjunct instanceof BoundSlot slot
        ? keysBySlot.getOrDefault(slot, List.of())
        : List.of();
  }

  /** Returns whether another evaluation on the same row has the same result and no effect. */
  boolean isStable(BoundExpression expression) {
    return !expression.isVolatile()
        && !expression.containsMatch(node -> node instanceof BoundSlot slot && !isStableSlot(slot));
  }

  private boolean isStableSlot(BoundSlot reference) {
    Slot slot = slots.getSlot(reference);
    return (slot instanceof Slot.Argument
            || slot instanceof SetMembership
            || stableSubqueries.contains(reference))
        && slot.operands().stream().allMatch(this::isStable);
  }
}
