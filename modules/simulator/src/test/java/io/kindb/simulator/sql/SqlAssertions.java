package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;

/** Assertions on the errors of session operations. */
final class SqlAssertions {
  private SqlAssertions() {}

  static void assertFails(SqlState expected, Runnable operation) {
    assertThatThrownBy(operation::run)
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState()).as(error.getMessage()).isEqualTo(expected));
  }
}
