package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;

import io.kindb.catalog.SqlState;
import org.junit.jupiter.api.Test;

/** Forms of BETWEEN that PostgreSQL 15 refuses. */
class BetweenSyntaxTest extends TwoSessionTestBase {
  @Test
  void refusesInAfterTheUpperBound() {
    assertFails(
        SqlState.SYNTAX_ERROR,
        () -> client.executeQuery("SELECT true BETWEEN false AND true IN (true)"));
  }

  @Test
  void refusesIsUnknownInTheLowerBound() {
    assertFails(
        SqlState.SYNTAX_ERROR,
        () -> client.executeQuery("SELECT true BETWEEN true IS UNKNOWN AND true"));
  }
}
