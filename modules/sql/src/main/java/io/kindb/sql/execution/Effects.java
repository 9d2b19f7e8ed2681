package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * What the evaluation of expressions for one row may do besides computing values, also through
 * subqueries.
 *
 * @param calls the sequence, advisory lock, signal and sleep calls
 * @param lockingClauseIndexes the clauses such as FOR UPDATE, numbered within their statement
 */
public record Effects(List<Slot> calls, List<Integer> lockingClauseIndexes) {
  public static final Effects NONE = new Effects(List.of(), List.of());

  public static boolean isCall(Slot slot) {
    return slot.hasSideEffects() || slot instanceof SleepCall;
  }

  /** Omits the calls of an uncorrelated subquery, which belong to no row. */
  public static Effects collectEffects(List<Slot> slots, List<BoundExpression> expressions) {
    if (slots.isEmpty()) {
      return NONE;
    }
    var effects = new Effects(new ArrayList<>(), new ArrayList<>());
    expressions.forEach(expression -> effects.addExpression(slots, expression));
    return effects;
  }

  private void addExpression(List<Slot> slots, BoundExpression expression) {
    List<BoundExpression> operands = expression.operands();
    if (expression instanceof BoundSlot reference) {
      Slot slot = slots.get(reference.index());
      operands = slot.operands();
      if ((slot instanceof SetMembership membership ? membership.query() : slot)
          instanceof Subquery subquery) {
        lockingClauseIndexes.addAll(subquery.effects().lockingClauseIndexes);
        calls.addAll(subquery.operands().isEmpty() ? List.of() : subquery.effects().calls);
      } else if (isCall(slot)) {
        calls.add(slot);
      }
    }
    operands.forEach(operand -> addExpression(slots, operand));
  }

  /**
   * Returns how many locking clauses are in subqueries that run once, or only for the rows that the
   * consumer of {@code root} reads.
   */
  public static long countClausesOnDemand(List<Slot> slots, Operator root) {
    var expressions = new ArrayList<BoundExpression>();
    var indexes = new ArrayList<Integer>();
    for (Operator operator = root; operator != null; ) {
      operator =
          switch (operator) {
            case Project project -> {
              expressions.addAll(project.expressions());
              yield project.input();
            }
            case Filter filter -> {
              expressions.add(filter.predicate());
              yield filter.input();
            }
            case Limit limit -> limit.input();
            case Widen widen -> widen.input();
            case Join join -> {
              if (join.right() instanceof LateralInput lateral) {
                indexes.addAll(lateral.effects().lockingClauseIndexes);
              }
              yield join.left();
            }
            default -> null;
          };
    }
    indexes.addAll(collectEffects(slots, expressions).lockingClauseIndexes);
    for (Slot slot : slots) {
      if (slot instanceof Subquery subquery && subquery.operands().isEmpty()) {
        indexes.addAll(subquery.effects().lockingClauseIndexes);
      }
    }
    return indexes.stream().distinct().count();
  }

  public boolean locksRows() {
    return !lockingClauseIndexes.isEmpty();
  }

  boolean isEmpty() {
    return calls.isEmpty() && !locksRows();
  }

  /**
   * Returns whether {@code slot} must neither overlap another row's call nor run for an unread row.
   */
  static boolean isSerialCall(Slot slot) {
    return slot instanceof AdvisoryLockCall
        || slot instanceof RoutineCall
        || slot instanceof SleepCall
        || slot instanceof SignalCall
        || slot instanceof ReplicationCall
        || (slot instanceof ClusterFunctionCall call && call.isIrreversible());
  }

  /** Returns whether rows must be evaluated one at a time, and only when they are read. */
  boolean requiresSingleRows(StatementExecution execution) {
    return (locksRows() && execution.locksSubqueriesOnDemand())
        || (!calls.isEmpty()
            && (calls.stream().anyMatch(Effects::isSerialCall) || repeatsSequence(execution)));
  }

  /**
   * Returns whether the calls, which must all be sequence calls, may use one sequence twice, or
   * share it with another kind of call.
   */
  private boolean repeatsSequence(StatementExecution execution) {
    return execution.readsOwnSequenceValues()
        || (calls.size() > 1
            && calls.stream()
                    .map(call -> ((SequenceCall) call).sequence())
                    .filter(Objects::nonNull)
                    .distinct()
                    .count()
                < calls.size());
  }
}
