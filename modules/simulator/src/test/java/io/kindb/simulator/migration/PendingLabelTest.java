package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An index that reads an enum stays usable while a new label of the enum is pending. */
class PendingLabelTest extends TwoClientTestBase {
  private static final String ADD_LABEL = "ALTER TYPE state ADD VALUE 'blocked' BEFORE 'done'";

  private long upsertCount;

  @BeforeEach
  void createTable() {
    client.query(
        """
        CREATE TYPE state AS ENUM ('open', 'done');
        CREATE TABLE tasks (id int PRIMARY KEY, name text, state state, upsert_count bigint);
        CREATE UNIQUE INDEX open_names ON tasks (name) WHERE state = 'open';
        CREATE UNIQUE INDEX states ON tasks (coalesce(state, 'open'), name);
        INSERT INTO tasks VALUES (1, 'a', 'open', 0)""");
  }

  @Test
  void upsertFindsItsArbiterInEveryVersionOfTheRollout() {
    Promise<SqlResult> change = client.execute(ADD_LABEL);
    while (!change.isDone()) {
      runUpserts();
    }

    change.getValue().requireSuccess();
    runUpserts();
  }

  @Test
  void indexesServeOtherSessionsWhileABlockAddsALabel() {
    String explain = "EXPLAIN SELECT id FROM tasks WHERE name = 'a' AND state = 'open'";
    var expectedPlan = otherClient.query(explain);
    assertThat(expectedPlan.toString()).contains("open_names");

    client.query("BEGIN");
    client.query(ADD_LABEL);
    client.query("INSERT INTO tasks VALUES (3, 'b', 'blocked', 0)");

    runUpserts();
    assertThat(otherClient.query(explain)).isEqualTo(expectedPlan);
    client.query("COMMIT");
    runUpserts();
  }

  private void runUpserts() {
    for (String target :
        List.of("(name) WHERE state = 'open'", "(coalesce(state, 'open'), name)")) {
      assertThat(
              otherClient.query(
                  """
                  INSERT INTO tasks VALUES (2, 'a', 'open', 0) ON CONFLICT %s
                  DO UPDATE SET upsert_count = tasks.upsert_count + 1 RETURNING upsert_count"""
                      .formatted(target)))
          .containsExactly(List.of(++upsertCount));
    }
  }
}
