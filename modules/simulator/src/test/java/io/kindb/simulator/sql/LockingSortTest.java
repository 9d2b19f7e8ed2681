package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The sort of a locking query with a limit does not keep its whole input. */
class LockingSortTest extends MemoryTestBase {
  @Test
  void sortsAnInputThatExceedsTheMemoryBudget() {
    client.executeQuery(
        "CREATE TABLE jobs (id int PRIMARY KEY, ticket int); CREATE SEQUENCE tickets");
    for (int start = 10_000; start < 40_000; start += 5_000) {
      client.executeQuery(
          "INSERT INTO jobs SELECT generate_series(%d, %d)".formatted(start, start + 4_999));
    }
    String claim =
        "SELECT id FROM jobs ORDER BY id || repeat('x', 1200) LIMIT 1 FOR UPDATE SKIP LOCKED";

    assertThat(client.queryValue(claim)).isEqualTo("10000");
    assertThat(
            client.queryValue(
                "UPDATE jobs SET ticket = nextval('tickets') WHERE id = ("
                    + claim
                    + ") RETURNING id"))
        .isEqualTo("10000");
  }
}
