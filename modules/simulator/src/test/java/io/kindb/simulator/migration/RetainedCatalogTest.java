package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The transaction of a dump, whose schema and rows must fit whenever it begins. */
class RetainedCatalogTest {
  private static final String BEGIN =
      "SET retain_catalog = on; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
  private static final String CONSTRAINTS_QUERY =
      "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'owner'";

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 8);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection client = cluster.connect(0);

  @BeforeEach
  void createTables() {
    client.query("CREATE TABLE users (id int PRIMARY KEY)");
    client.query(
        "CREATE TABLE tasks (id int PRIMARY KEY, a int CONSTRAINT owner REFERENCES users, b int)");
    client.query("INSERT INTO users VALUES (1)");
    client.query("INSERT INTO tasks VALUES (1, 1, 1), (2, NULL, NULL)");
  }

  @Test
  void droppedAndRewrittenTablesStayReadable() {
    SimulatedConnection reader = beginReader();
    reader.query("SELECT 1");
    simulation.runFor(1_500);
    client.query("ALTER TABLE tasks ALTER b TYPE text USING 'changed', DROP COLUMN a");
    client.query("DROP TABLE users");
    simulation.runFor(10_000);

    assertThat(reader.query("SELECT b, users.id FROM tasks JOIN users ON users.id = a"))
        .containsExactly(List.of(1L, 1L));
    assertThat(reader.query(CONSTRAINTS_QUERY)).hasSize(1);
    reader.query("COMMIT");
    assertThat(reader.query(CONSTRAINTS_QUERY)).isEmpty();
  }

  @Test
  void replacedConstraintIsSeenExactlyOnce() {
    assertThat(
            readDuringChange(
                "ALTER TABLE tasks DROP CONSTRAINT owner, ADD CONSTRAINT owner FOREIGN KEY (b) REFERENCES users",
                CONSTRAINTS_QUERY))
        .containsOnly(
            List.of(List.of("FOREIGN KEY (a) REFERENCES users(id)")),
            List.of(List.of("FOREIGN KEY (b) REFERENCES users(id)")));
  }

  @Test
  void notNullThatFailsItsValidationIsNeverSeen() {
    assertThat(
            readDuringChange(
                "ALTER TABLE tasks ALTER b SET NOT NULL",
                "SELECT attnotnull FROM pg_attribute WHERE attrelid = 'tasks'::regclass AND attname = 'b'"))
        .containsOnly(List.of(List.of(false)));
  }

  @Test
  void rowsOfAMigrationAreSeenOnlyWithItsSchema() {
    assertThat(
            readDuringChange(
                "BEGIN; ALTER TABLE tasks ADD c int; INSERT INTO users VALUES (2); COMMIT",
                "SELECT count(*), (SELECT count(*) FROM pg_attribute WHERE attname = 'c') FROM users"))
        .containsOnly(List.of(List.of(1L, 0L)), List.of(List.of(2L, 1L)));
  }

  /**
   * Begins a transaction every millisecond of {@code change}, and returns the rows that each saw.
   */
  private List<Object> readDuringChange(String change, String query) {
    var readers = new ArrayList<SimulatedConnection>();
    for (int count = 0; count < 200; count++) {
      readers.add(beginReader());
    }
    Promise<SqlResult> outcome = client.execute(change);
    var results = new ArrayList<Promise<SqlResult>>();
    for (SimulatedConnection reader : readers) {
      results.add(reader.execute(query));
      simulation.runFor(1);
    }
    assertThat(outcome.isDone()).isTrue();
    return results.stream()
        .<Object>map(result -> simulation.await(result).requireSuccess().rows())
        .toList();
  }

  private SimulatedConnection beginReader() {
    SimulatedConnection reader = cluster.connect(1);
    reader.query(BEGIN);
    return reader;
  }
}
