package io.kindb.sql.plan;

import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.Guards;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The plans of one statement for the recent outcomes of its {@link Guards}. They differ only in
 * their operators. It belongs to one event loop.
 */
public final class PlanVariants {
  static final int MAX_VARIANT_COUNT = 16;

  private final List<BoundExpression> guards;
  private final Function<Guards, Plan> optimizer;
  private final SequencedMap<List<Guards.Outcome>, Plan> plansByOutcomes = new LinkedHashMap<>();

  PlanVariants(List<BoundExpression> guards, Function<Guards, Plan> optimizer) {
    this.guards = guards;
    this.optimizer = optimizer;
  }

  Plan getPlan(@Nullable Object[] parameters) {
    List<Guards.Outcome> outcomes =
        guards.stream().map(guard -> Guards.evaluateGuard(guard, parameters)).toList();
    Plan plan = plansByOutcomes.get(outcomes);
    if (plan == null) {
      plan = optimizer.apply(new Guards(guards, outcomes));
    }
    plansByOutcomes.putLast(outcomes, plan);
    if (plansByOutcomes.size() > MAX_VARIANT_COUNT) {
      plansByOutcomes.pollFirstEntry();
    }
    return plan;
  }
}
