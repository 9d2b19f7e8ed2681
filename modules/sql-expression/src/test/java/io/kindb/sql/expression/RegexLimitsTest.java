package io.kindb.sql.expression;

import static io.kindb.sql.expression.ExpressionEvaluator.describeResult;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RegexLimitsTest {
  private static final String MATCH = describeResult("true");

  @Test
  void everyCharacterHasCaseVariants() {
    assertThat(describeResult("'René' ~* '^[a-zÀ-῿]+$'")).isEqualTo(MATCH);
    assertThat(describeResult("chr(1042) ~* chr(7296)")).isEqualTo(MATCH);
    assertThat(describeResult("'A' ~* ('[a-' || chr(1114111) || ']')")).isEqualTo(MATCH);
  }

  @Test
  void longChainOfEmptyMatchesNeedsNoStack() {
    assertThat(describeResult("'a' ~ repeat('^{255}', 100)")).isEqualTo("error 2201B");
    assertThat(describeResult("'a' ~ repeat('(?:^){255}', 90)")).isEqualTo(MATCH);
  }

  @Test
  void nestingIsLimited() {
    String call = "substring('a' FROM repeat('(b|', %d) || 'a' || repeat(')*', %<d)) = 'a'";
    assertThat(describeResult(call.formatted(100))).isEqualTo(MATCH);
    assertThat(describeResult(call.formatted(101))).isEqualTo("error 2201B");
  }

  @Test
  void sizeLimitCountsEveryRepetition() {
    assertThat(describeResult("'a' ~ '(a{255}b{255}c{255}){255}'")).isEqualTo("error 2201B");
    assertThat(describeResult("'a.b.' ~ '^(\\w{1,63}\\.){1,127}$'")).isEqualTo(MATCH);
  }
}
