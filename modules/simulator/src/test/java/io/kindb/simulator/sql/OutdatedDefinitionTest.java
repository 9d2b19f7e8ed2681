package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Conditions that 0.2.0 stored, and that the current rules refuse. */
class OutdatedDefinitionTest extends TwoSessionTestBase {
  static Stream<String> listConditions() {
    return Stream.of(
        "amount <> ALL ('{" + "1e131071,".repeat(8) + "0}'::numeric[])",
        "amount < 1e131071 AND ".repeat(44) + "amount > 0",
        "amount < length('[" + "1e131071,".repeat(8) + "0]'::jsonb::text)",
        "amount::text ~ '\\Q1\\E'",
        "regexp_replace(amount::text, '\\Q.' || '\\E', '') <> ''");
  }

  @ParameterizedTest
  @MethodSource("listConditions")
  void bindsUnderTheOlderRules(String condition) {
    client.executeQuery("SET kindb.outdated_expressions = on");
    client.executeQuery("CREATE TABLE t (amount numeric CHECK (%s))".formatted(condition));
    client.executeQuery("CREATE INDEX ON t (amount) WHERE " + condition);
    simulation.runFor(10_000); // The cluster tries to rebuild the index.

    assertThat(other.queryValue("INSERT INTO t VALUES (1) RETURNING amount")).isEqualTo("1");
  }
}
