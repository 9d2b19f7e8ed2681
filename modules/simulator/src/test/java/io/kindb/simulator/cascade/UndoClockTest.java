package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.state.DeleteLog;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A wall clock that is ahead ends no retention, and gives later deletes no wrong time. */
class UndoClockTest extends UndoTestBase {
  private static final long STEP_MILLIS = 7_200_000;

  @BeforeEach
  void deleteRows() {
    client.query(
        "CREATE TABLE tasks (id int PRIMARY KEY); INSERT INTO tasks SELECT generate_series(1, 100)");
    setRetention(60);
    simulation.runFor(60_000);
    client.query("DELETE FROM tasks WHERE id > 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteExpiresAfterTheMeasuredRetention(boolean restartsNode) {
    String id = findNewestId();
    if (restartsNode) {
      cluster.crashNode(2);
    }
    cluster.getMachine(2).jumpClock(STEP_MILLIS);
    if (restartsNode) {
      cluster.startNode(2);
    }
    simulation.runFor(45_000);
    assertThat(undoDelete(id, true)).containsExactly("restored 99 row tasks");

    simulation.runFor(20_000);
    assertThat(countRows("kindb.deletes")).isZero();
    simulation.runFor(301_000);
    assertThat(cluster.listStoredRelationIds()).doesNotContain(DeleteLog.RELATION_ID);
  }

  @Test
  void deleteHasItsTimeAfterAClockHasBeenAhead() {
    cluster.getMachine(2).jumpClock(STEP_MILLIS);
    simulation.runFor(3_000);
    cluster.getMachine(2).jumpClock(-STEP_MILLIS);
    simulation.runFor(3_000);
    client.query("DELETE FROM tasks");

    assertThat(
            client.query(
                "SELECT key FROM kindb.deletes WHERE deleted_at - now() BETWEEN '-1 s' AND '1 s'"))
        .containsExactly(List.of("(1)"));
  }
}
