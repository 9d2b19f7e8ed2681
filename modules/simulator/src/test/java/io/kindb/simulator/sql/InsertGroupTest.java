package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Executions that are announced ahead give the responses of executions that are not. */
class InsertGroupTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);
  private final Simulation simulation = cluster.getSimulation();
  private final RecordingClient client =
      new RecordingClient(simulation, cluster.getSessionFactory(0));

  @BeforeEach
  void createTables() {
    client.executeQuery(
        "CREATE TABLE parents (id bigint PRIMARY KEY, next_id bigint REFERENCES parents)");
    client.executeQuery(
        "CREATE TABLE children (id bigserial PRIMARY KEY, parent_id bigint UNIQUE REFERENCES parents)");
    client.executeQuery("INSERT INTO parents SELECT generate_series(1, 3)");
    client.clearResults("");
  }

  @Test
  void groupRunsAheadAndReturnsEachResultOnce() {
    announce("INSERT INTO children VALUES ($1::bigint % 3, $1) RETURNING id, parent_id", 3, 1, 2);
    for (long parentId : new long[] {3, 1, 2}) {
      client.session.bind("", "", new Object[] {parentId}, new short[0]);
      assertThat(client.session.execute("", 0, false).isDone())
          .as("done without a round trip")
          .isTrue();
    }
    simulation.await(client.session.sync());
    List<List<String>> returnedRows = List.copyOf(client.rows);
    assertThat(client.commandTags).containsExactly("INSERT 0 1", "INSERT 0 1", "INSERT 0 1");
    assertThat(returnedRows).extracting(List::getLast).containsExactly("3", "1", "2");
    assertThat(client.executeQuery("SELECT * FROM children ORDER BY id")).isEqualTo(returnedRows);
  }

  @Test
  void eachExecutionHasItsOwnStatementTime() {
    announce(
        "INSERT INTO children VALUES ($1, $1) RETURNING statement_timestamp(), now()", 1, 2, 3);
    for (long id = 1; id <= 3; id++) {
      client.executePrepared("", id == 3, id);
    }

    assertThat(client.rows).hasSize(3).extracting(List::getFirst).doesNotHaveDuplicates();
    assertThat(client.rows)
        .extracting(List::getLast)
        .containsOnly(client.rows.getFirst().getLast());
  }

  @Test
  void errorBelongsToTheFirstInvalidExecution() {
    announce("INSERT INTO children VALUES ($1, $1)", 1, 9, 1);
    client.executePrepared("", false, 1L);
    assertExecutionFails(SqlState.FOREIGN_KEY_VIOLATION, 9);
    assertThat(client.executeQuery("SELECT * FROM children")).isEmpty();
  }

  @Test
  void failedPipelineDrawsOneValueForEachExecution() {
    announce("INSERT INTO children (parent_id) VALUES ($1) RETURNING id", 1, 9, 2);
    client.executePrepared("", false, 1L);
    assertThat(client.rows).containsExactly(List.of("1"));
    assertExecutionFails(SqlState.FOREIGN_KEY_VIOLATION, 9);
    assertThat(client.queryValue("SELECT nextval('children_id_seq')")).isEqualTo("3");
  }

  @Test
  void lockTimeoutBelongsToTheWaitingExecutionAndElapsesOnce() {
    var holder = new RecordingClient(simulation, cluster.getSessionFactory(1));
    holder.executeQuery("BEGIN; INSERT INTO children VALUES (2, 2)");
    client.executeQuery("SET lock_timeout = '1s'");
    long startMillis = simulation.getNowMillis();

    announce("INSERT INTO children VALUES ($1, $1)", 1, 2);
    client.executePrepared("", false, 1L);
    assertExecutionFails(SqlState.LOCK_NOT_AVAILABLE, 2);

    assertThat(simulation.getNowMillis() - startMillis).isBetween(1_000L, 1_200L);
  }

  @Test
  void deadlockBelongsToTheWaitingExecution() {
    var holder = new RecordingClient(simulation, cluster.getSessionFactory(1));
    holder.executeQuery("BEGIN; SET deadlock_timeout = '1min'; INSERT INTO children VALUES (2, 2)");
    client.executeQuery("BEGIN; INSERT INTO children VALUES (3, 3)");
    Promise<Unit> blocked = holder.session.executeQuery("INSERT INTO children VALUES (3, 3)");
    simulation.runFor(100);

    announce("INSERT INTO children VALUES ($1, $1)", 1, 2);
    client.executePrepared("", false, 1L);
    assertExecutionFails(SqlState.DEADLOCK_DETECTED, 2);

    simulation.await(blocked);
  }

  @Test
  void waitingExecutionHoldsNoKeyOfALaterOne() {
    var holder = new RecordingClient(simulation, cluster.getSessionFactory(1));
    holder.executeQuery("BEGIN; SELECT FROM parents WHERE id = 1 FOR UPDATE");
    client.prepare("", "INSERT INTO children VALUES ($1, $1)");
    Object[] firstRow = {1L};
    Promise<Boolean> firstExecution =
        client
            .session
            .executeAhead("", List.of(firstRow, new Object[] {2L}))
            .then(
                _ -> {
                  client.session.bind("", "", firstRow, new short[0]);
                  return client.session.execute("", 0, /* syncFollows= */ false);
                });
    simulation.runFor(200);

    holder.executeQuery("INSERT INTO children VALUES (2, 2); ROLLBACK");

    simulation.await(firstExecution);
    client.executePrepared("", true, 2L);
    assertThat(client.queryValue("SELECT count(*) FROM children")).isEqualTo("2");
  }

  @Test
  void rowCannotReferenceLaterExecution() {
    announce("INSERT INTO parents VALUES ($1, 5)", 4, 5);
    assertExecutionFails(SqlState.FOREIGN_KEY_VIOLATION, 4);
  }

  @Test
  void subquerySeesEarlierExecution() {
    announce(
        "INSERT INTO children VALUES ($1, (SELECT count(*) + 1 FROM children)) RETURNING parent_id",
        7,
        8);
    client.executePrepared("", false, 7L);
    client.executePrepared("", true, 8L);
    assertThat(client.rows).containsExactly(List.of("1"), List.of("2"));
  }

  @Test
  void abortDiscardsRemainingResults() {
    announce("INSERT INTO children VALUES ($1, $1)", 1, 2);
    client.executePrepared("", false, 1L);
    client.session.abortTransaction();
    assertThat(client.executeQuery("SELECT count(*) FROM children")).containsExactly(List.of("0"));
  }

  @Test
  void groupLocksATableThatItsBlockHasAltered() {
    var writer = new RecordingClient(simulation, cluster.getSessionFactory(1));
    client.executeQuery("BEGIN; ALTER TABLE children ADD note text");
    announce("INSERT INTO children VALUES ($1, $1)", 1, 2);
    assertThatThrownBy(
            () -> writer.executeQuery("SET lock_timeout = 100; INSERT INTO children VALUES (3, 3)"))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.LOCK_NOT_AVAILABLE));
  }

  private void announce(String sql, long... values) {
    client.prepare("", sql);
    simulation.await(
        client.session.executeAhead(
            "", LongStream.of(values).mapToObj(value -> new Object[] {value}).toList()));
  }

  private void assertExecutionFails(SqlState expected, long value) {
    assertThatThrownBy(() -> client.executePrepared("", false, value))
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.getSqlState()).isEqualTo(expected));
  }
}
