package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.runtime.NetworkConditions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that meets row locks does not evaluate its subqueries or its order again. */
class RepeatedEvaluationTest extends TwoSessionTestBase {
  @BeforeEach
  void createJobs() {
    client.executeQuery("CREATE TABLE jobs (id int PRIMARY KEY, state int)");
    client.executeQuery("INSERT INTO jobs SELECT generate_series(1, 3000), 0");
  }

  @Test
  void recheckAfterALockWaitUsesTheRowsOfTheFirstRun() {
    other.executeQuery("BEGIN; UPDATE jobs SET state = 1");
    Promise<Unit> update =
        client.session.executeQuery(
            "UPDATE jobs SET state = 2 WHERE id IN (SELECT id FROM jobs ORDER BY random() LIMIT 20)");
    simulation.runFor(500);

    other.executeQuery("COMMIT");

    simulation.await(update);
    assertThat(client.commandTags).endsWith("UPDATE 20");
  }

  @ParameterizedTest
  @ValueSource(strings = {"random()", "nextval('numbers') * 7919 % 3001"})
  void skipLockedReturnsNoRowTwice(String order) {
    client.executeQuery("CREATE SEQUENCE numbers");
    other.executeQuery("BEGIN; SELECT id FROM jobs WHERE id > 600 FOR UPDATE");

    assertThat(
            client.executeQuery(
                "SELECT id FROM jobs ORDER BY " + order + " LIMIT 500 FOR UPDATE SKIP LOCKED"))
        .hasSize(500)
        .doesNotHaveDuplicates();
    assertThat(client.queryValue("SELECT nextval('numbers') <= 3001")).isEqualTo("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE jobs SET state = state + 1 FROM", "DELETE FROM jobs USING"})
  void recheckTriesEachJoinRowOfItsTarget(String command) {
    other.executeQuery("BEGIN; UPDATE jobs SET state = 10 * id WHERE id <= 3");
    Promise<Unit> write =
        client.session.executeQuery(
            "BEGIN; "
                + command
                + " (VALUES (5), (25), (26)) quotas (quota) WHERE id <= 4 AND state < quota RETURNING id, state / 10");
    simulation.runFor(500);

    other.executeQuery("COMMIT");

    simulation.await(write);
    assertThat(client.rows)
        .containsExactlyInAnyOrder(List.of("1", "1"), List.of("2", "2"), List.of("4", "0"));
  }

  @Test
  void slowDowngradeOfAnUnusedLockDoesNotFailItsStatement() {
    other.executeQuery("BEGIN; UPDATE jobs SET state = 1 WHERE id <= 8");
    Promise<Unit> update =
        client.session.executeQuery("BEGIN; UPDATE jobs SET state = 2 WHERE id <= 9 AND state = 0");
    simulation.runFor(500);
    simulation.getNetwork().setConditions(new NetworkConditions(40_000, 40_000, 0, 0, 0, 0));

    other.executeQuery("COMMIT");

    simulation.await(update);
    assertThat(client.commandTags).endsWith("UPDATE 1");
  }
}
