package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/**
 * Volatile calls beside set-returning ones and in aggregates. The expected values are PostgreSQL's.
 */
class SetReturningCallTest extends TwoClientTestBase {
  @Test
  @ExpectedFailure("a sort key with nextval matches only an item of the same spelling")
  void sortKeyMatchesAVolatileAggregateOfAnotherSpelling() {
    client.query("CREATE SEQUENCE ids");
    client.query(
        "SELECT sum(t.a + nextval('ids')) FROM generate_series(1, 3) t (a) ORDER BY sum(a + nextval('ids'))");
    assertThat(client.query("SELECT nextval('ids')")).hasToString("[[4]]");
  }

  @Test
  @ExpectedFailure("the select list is not evaluated once more at the end of each set")
  void nextvalSkipsAValueAfterEachSet() {
    client.query("CREATE SEQUENCE ids");

    assertThat(client.query("SELECT nextval('ids'), unnest(ARRAY[0]) FROM generate_series(1, 3)"))
        .hasToString("[[1, 0], [3, 0], [5, 0]]");
  }
}
