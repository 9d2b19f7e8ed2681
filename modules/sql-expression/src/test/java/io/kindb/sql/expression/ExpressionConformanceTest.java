package io.kindb.sql.expression;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares types, values and SQLSTATEs with results recorded from PostgreSQL. */
class ExpressionConformanceTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"numbers", "casts", "predicates", "strings", "datetime", "arrays", "jsonb"})
  void matchesPostgres(String topic) throws IOException {
    var assertions = new SoftAssertions();
    for (String line : readCases(topic)) {
      String sql = line.substring(0, line.lastIndexOf(" => "));
      assertions.assertThat(sql + " => " + ExpressionEvaluator.describeResult(sql)).isEqualTo(line);
    }
    assertions.assertAll();
  }

  private static List<String> readCases(String topic) throws IOException {
    try (InputStream input =
        ExpressionConformanceTest.class.getResourceAsStream("/expressions/" + topic + ".txt")) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .toList();
    }
  }
}
