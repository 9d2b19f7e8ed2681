package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.sql.session.CancelKey;
import io.kindb.sql.session.Session;
import io.kindb.sql.session.SessionFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opening sessions, and signaling them through other nodes. */
class SessionDirectoryTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);
  private final Simulation simulation = cluster.getSimulation();
  private final RecordingClient target =
      new RecordingClient(simulation, cluster.getSessionFactory(0));
  private final SessionFactory otherNode = cluster.getSessionFactory(1);
  private final RecordingClient operator = new RecordingClient(simulation, otherNode);

  @ParameterizedTest
  @ValueSource(strings = {"tracker_test", "template1", "KinDB"})
  void refusesUnknownDatabase(String name) {
    assertFails(
        SqlState.INVALID_CATALOG_NAME,
        () -> otherNode.openSession(null, Map.of("user", "kindb", "database", name), operator));
  }

  @Test
  void cancelRequestNeedsSecretAndWorksThroughAnyNode() {
    CancelKey key = target.session.createCancelKey(42);
    assertThat(getProcessId(target)).isEqualTo(key.processId());
    Promise<Unit> sleep = target.session.executeQuery("SELECT pg_sleep(3600)");

    assertThat(simulation.await(otherNode.cancelStatement(new CancelKey(key.processId(), 41))))
        .isFalse();
    assertThat(sleep.isDone()).isFalse();
    assertThat(simulation.await(otherNode.cancelStatement(key))).isTrue();
    assertFails(SqlState.QUERY_CANCELED, () -> simulation.await(sleep));
  }

  @Test
  void cancelsExactlyOneSessionOnAnyLoopOfAnyNode() {
    List<SimulatedConnection> connections =
        IntStream.range(0, 12).mapToObj(index -> cluster.connect(index % 3)).toList();
    List<Object> processIds =
        connections.stream()
            .map(connection -> connection.query("SELECT pg_backend_pid()").getFirst().getFirst())
            .toList();
    List<Promise<SqlResult>> sleeps =
        connections.stream()
            .map(connection -> connection.execute("SELECT pg_sleep(3600)"))
            .toList();

    for (int index = 0; index < sleeps.size(); index++) {
      Promise<SqlResult> sleep = sleeps.get(index);
      assertThat(sleep.isDone()).isFalse();
      assertThat(operator.executeQuery("SELECT pg_cancel_backend(" + processIds.get(index) + ")"))
          .containsExactly(List.of("t"));
      assertFails(SqlState.QUERY_CANCELED, () -> simulation.await(sleep).requireSuccess());
    }
  }

  @Test
  void terminationRollsBackAndReleasesAdvisoryLocks() {
    target.executeQuery("CREATE TABLE t (id bigint PRIMARY KEY)");
    String termination = "SELECT pg_terminate_backend(" + getProcessId(target) + ")";
    target.executeQuery("BEGIN; INSERT INTO t VALUES (1); SELECT pg_advisory_lock(7)");

    assertThat(operator.executeQuery(termination)).containsExactly(List.of("t"));

    assertThat(target.disconnectReason.getSqlState()).isEqualTo(SqlState.ADMIN_SHUTDOWN);
    operator.executeQuery("SET lock_timeout = '2s'; SELECT pg_advisory_lock(7)");
    assertThat(operator.executeQuery("TABLE t")).isEmpty();
    assertThat(operator.executeQuery(termination)).containsExactly(List.of("f"));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1, Integer.MAX_VALUE})
  void warnsOfUnknownProcessId(int processId) {
    assertThat(operator.executeQuery("SELECT pg_cancel_backend(" + processId + ")"))
        .containsExactly(List.of("f"));
    assertThat(operator.notices)
        .extracting(SqlException::getSqlState)
        .containsExactly(SqlState.WARNING);
  }

  @Test
  void rotationSkipsProcessIdsInUse() {
    int usedProcessId = getProcessId(operator);
    for (int count = 0; count < 40_000; count++) {
      Session session = new RecordingClient(simulation, otherNode).session;
      assertThat(session.createCancelKey(0).processId()).isPositive().isNotEqualTo(usedProcessId);
      session.close();
    }
  }

  private static int getProcessId(RecordingClient client) {
    return Integer.parseInt(client.executeQuery("SELECT pg_backend_pid()").getFirst().getFirst());
  }
}
