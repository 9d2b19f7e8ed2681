package io.kindb.simulator.sql;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.simulator.runtime.NetworkConditions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A scan asks for less at a time while its node serves short statements. */
class LongReadTest extends TwoClientTestBase {
  private static final int ROUND_TRIP_MILLIS = 20;

  LongReadTest() {
    super(SimulatedCluster.startWithOneLoop(1, 3, 8));
  }

  @Test
  void scanYieldsOnlyBesideShortStatements() {
    client.query("CREATE TABLE tasks (id int PRIMARY KEY, title text)");
    client.query("INSERT INTO tasks SELECT n, md5(n::text) FROM generate_series(1, 40000) n");
    simulation.runFor(1_000);
    long aloneMillis = measureScanMillis();

    SimulatedConnection reader = cluster.connect(0);
    boolean[] isReading = {true};
    Promise<Unit> reads =
        Promise.repeatWhile(
            () -> reader.execute("SELECT * FROM tasks WHERE id = 1").map(_ -> isReading[0]));
    simulation.runFor(500);
    long yieldingMillis = measureScanMillis();
    isReading[0] = false;
    simulation.await(reads);

    assertThat(yieldingMillis).isBetween(2 * aloneMillis, 20 * aloneMillis);
  }

  @Test
  void longKeyListNeedsFewRoundTripsAlsoBesideLocalStatements() {
    client.query("CREATE TABLE tasks (id int PRIMARY KEY)");
    client.query("INSERT INTO tasks SELECT generate_series(1, 12000)");
    long delayMicros = ROUND_TRIP_MILLIS * 500L;
    simulation
        .getNetwork()
        .setConditions(new NetworkConditions(delayMicros, delayMicros, 0, 0, 0, 0));
    long aloneMillis = measureLookupMillis();

    SimulatedConnection reader = cluster.connect(0);
    Promise.repeatWhile(
        () ->
            reader
                .execute("SELECT * FROM tasks WHERE id = 1")
                .then(_ -> reader.execute("SELECT * FROM tasks WHERE id = 2"))
                .then(_ -> reader.execute("SELECT 1"))
                .map(_ -> true));
    simulation.runFor(2_000);

    assertThat(aloneMillis / ROUND_TRIP_MILLIS).isLessThan(25);
    assertThat(measureLookupMillis()).isLessThan(2 * aloneMillis);
  }

  @Test
  void joinOfManyShortRangesSharesItsRoundTripsBesideShortStatements() {
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY, workspace_id int);
        CREATE INDEX ON projects (workspace_id);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects);
        INSERT INTO projects SELECT generate_series(1, 3000), 1;
        INSERT INTO tasks SELECT n, 1 + n % 3000 FROM generate_series(1, 6000) n""");
    long delayMicros = ROUND_TRIP_MILLIS * 500L;
    simulation
        .getNetwork()
        .setConditions(new NetworkConditions(delayMicros, delayMicros, 0, 0, 0, 0));
    for (int id = 1; id <= 8; id++) {
      SimulatedConnection reader = cluster.connect(0);
      String query = "SELECT * FROM tasks WHERE id = " + id;
      Promise.repeatWhile(
          () ->
              reader
                  .execute("SELECT * FROM tasks WHERE id IN (11, 12, 13, 14)")
                  .then(_ -> reader.execute(query))
                  .map(_ -> true));
    }
    simulation.runFor(1_000);
    String query =
        "SELECT count(*) FROM tasks JOIN projects ON project_id = projects.id WHERE workspace_id = 1";
    assertThat(client.query("EXPLAIN " + query).toString()).contains("tasks_project_id_fkey");
    long startMillis = simulation.getNowMillis();

    assertThat(client.query(query)).containsExactly(List.of(6_000L));
    assertThat((simulation.getNowMillis() - startMillis) / ROUND_TRIP_MILLIS).isLessThan(100);
  }

  private long measureLookupMillis() {
    String ids = IntStream.rangeClosed(1, 12_000).mapToObj(Integer::toString).collect(joining(","));
    long startMillis = simulation.getNowMillis();
    assertThat(client.query("SELECT id FROM tasks WHERE id = ANY ('{%s}')".formatted(ids)))
        .hasSize(12_000);
    return simulation.getNowMillis() - startMillis;
  }

  /** Simulated work takes no time, so the duration counts the rounds. */
  private long measureScanMillis() {
    long startMillis = simulation.getNowMillis();
    assertThat(client.query("SELECT count(title) FROM tasks")).containsExactly(List.of(40_000L));
    return simulation.getNowMillis() - startMillis;
  }
}
