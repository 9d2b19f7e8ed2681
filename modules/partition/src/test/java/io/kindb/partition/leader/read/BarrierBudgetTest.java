package io.kindb.partition.leader.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BarrierBudgetTest {
  private final BarrierBudget budget = new BarrierBudget();

  @Test
  void delaysBeyondAFifthOfTheTimeCauseABoundedDebt() {
    budget.recordDelay(10_000, 10_200);
    assertThat(budget.getDebtMillis(10_200)).isZero();

    budget.recordDelay(10_100, 10_300);
    assertThat(budget.getDebtMillis(10_300)).isEqualTo(200);

    budget.recordDelay(10_300, 20_000);
    assertThat(budget.getDebtMillis(20_000)).isEqualTo(1_000);
  }
}
