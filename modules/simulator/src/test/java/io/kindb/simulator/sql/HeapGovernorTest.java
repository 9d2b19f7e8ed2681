package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.HeapGovernor;
import io.kindb.simulator.runtime.SimulatedHeap;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeapGovernorTest extends MemoryTestBase {
  private static final String SORT_SQL =
      "SELECT repeat('x', 10000) || g FROM generate_series(1, 300) g ORDER BY 1";

  private final SimulatedHeap heap = new SimulatedHeap();
  private HeapGovernor governor;

  @BeforeEach
  void createGovernor() {
    governor = new HeapGovernor(heap, getBudget());
    client.executeQuery("CREATE TABLE files (id int PRIMARY KEY, body text)");
  }

  @Test
  void garbageAffectsNoClient() {
    heap.setUsage(70, 15);
    assertThat(governor.checkHeap()).isFalse();
    assertThat(governor.getMeasurementCount()).isZero();

    heap.setUsage(70, 29);
    assertThat(governor.checkHeap()).isFalse();
    assertThat(governor.getMeasurementCount()).isOne();
    assertThat(client.executeQuery(SORT_SQL)).hasSize(300);
  }

  @Test
  void shortPressureRefusesNewWorkButEndsNoSession() {
    client.executeQuery("BEGIN; INSERT INTO files VALUES (1, repeat('x', 1000000))");
    heap.setUsage(90, 0);
    assertThat(governor.checkHeap()).isTrue();

    client.executeQuery("COMMIT");
    assertFails(SqlState.SERIALIZATION_FAILURE, () -> client.executeQuery(SORT_SQL));
    assertFails(SqlState.OUT_OF_MEMORY, this::openClient);

    heap.setUsage(70, 0);
    assertThat(governor.checkHeap()).isFalse();
    assertThat(client.queryValue("SELECT length(body) FROM files")).isEqualTo("1000000");
    assertThat(governor.getTerminationCount()).isZero();
  }

  @Test
  void lastingPressureEndsOnlyTheLargestSessionAndRollsItBack() {
    RecordingClient smaller = openClient();
    smaller.executeQuery("BEGIN; INSERT INTO files VALUES (2, repeat('x', 20000))");
    client.executeQuery("BEGIN; INSERT INTO files VALUES (1, repeat('x', 1000000))");

    applyLastingPressure();

    assertThat(client.disconnectReason.getSqlState()).isEqualTo(SqlState.OUT_OF_MEMORY);
    smaller.executeQuery("COMMIT");
    assertThat(other.executeQuery("SELECT id FROM files")).containsExactly(List.of("2"));
    smaller.session.close();
  }

  @Test
  void oneCheckEndsAtMostHalfOfTheSessions() {
    client.session.close();
    List<RecordingClient> pool = Stream.generate(this::openClient).limit(10).toList();

    applyLastingPressure();

    assertThat(pool).filteredOn(connection -> connection.disconnectReason != null).hasSize(5);
  }

  private void applyLastingPressure() {
    heap.setUsage(90, 0);
    governor.checkHeap();
    governor.checkHeap();
    simulation.runFor(100);
  }

  private RecordingClient openClient() {
    return new RecordingClient(simulation, cluster.getSessionFactory(0));
  }
}
