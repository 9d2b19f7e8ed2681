package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CheckCommandTest {
  @Test
  void countOfATruncatedListIsALowerBound() {
    assertThat(CheckCommand.formatViolationCount(999)).isEqualTo("999 violations");
    assertThat(CheckCommand.formatViolationCount(1_000)).startsWith("at least 1000 violations");
  }
}
