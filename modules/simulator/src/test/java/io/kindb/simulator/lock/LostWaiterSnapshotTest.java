package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.Write;
import io.kindb.simulator.cluster.RowLockTestBase;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a waiting UPDATE or DELETE writes after it has lost its snapshot. */
class LostWaiterSnapshotTest extends RowLockTestBase {
  private static final String NEXT_JOB =
      "(SELECT id FROM jobs WHERE state = 0 ORDER BY id LIMIT 1 FOR UPDATE)";

  @BeforeEach
  void createJobs() {
    cluster.waitUntilLatestVersionIsActive();
    client.query("CREATE TABLE jobs (id int PRIMARY KEY, state int)");
    client.query("INSERT INTO jobs SELECT generate_series(1, 40), 0 UNION ALL SELECT 0, 5");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE jobs SET state = 1 WHERE id = %s",
        "DELETE FROM jobs WHERE id IN %s",
        "WITH job AS %s DELETE FROM jobs USING job WHERE jobs.id = job.id"
      })
  void queueConsumerTakesTheNextJobAfterANewIndex(String statementFormat) {
    assertThat(
            runAcrossNewIndex(
                "UPDATE jobs SET state = 1 WHERE id = 1",
                "INSERT INTO jobs VALUES (41, 0)",
                statementFormat.formatted(NEXT_JOB) + " RETURNING jobs.id"))
        .isEqualTo("[[2]]");
  }

  @Test
  void queueConsumersTakeTheNextJobsAfterANodeHasStopped() {
    String statement = "DELETE FROM jobs WHERE id = " + NEXT_JOB;
    client.query("BEGIN; " + statement);
    var consumers =
        IntStream.range(0, 12)
            .mapToObj(index -> startBlocked(cluster.connect(index % 2), statement))
            .toList();
    simulation.runFor(6_000);
    cluster.stopNode(2);
    simulation.runFor(3_000);
    client.query("COMMIT");

    assertThat(consumers.stream().map(consumer -> format(simulation.await(consumer))))
        .containsOnly("DELETE 1");
    assertThat(countRows("jobs WHERE id BETWEEN 1 AND 13")).isZero();
  }

  @Test
  void updateOfSeveralBatchesOutlastsANewIndex() {
    client.query("INSERT INTO jobs SELECT generate_series(41, 18000), 0");

    assertThat(
            runAcrossNewIndex(
                "SELECT FROM jobs WHERE id < 50 FOR UPDATE",
                "SELECT 1",
                "UPDATE jobs SET state = 1 WHERE state = 0"))
        .isEqualTo("UPDATE 18000");
  }

  /** Each statement matches the job with id 0 or -1 only at the new snapshot. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    INSERT INTO jobs VALUES (-1, 0) | id = %s
    UPDATE jobs SET state = 0 WHERE id = 0 | id = %s
    INSERT INTO jobs VALUES (-1, 0) | id = 1 + %s
    UPDATE tasks SET state = 1 | id + (SELECT max(state) FROM tasks) = %s
    DELETE FROM tasks | id <= %s AND (id = 1 OR NOT EXISTS (SELECT FROM tasks))
    """)
  void waiterLeavesARowThatBeganToMatch(String concurrentWrite, String conditionFormat) {
    assertThat(
            runAcrossNewIndex(
                "SELECT 1",
                concurrentWrite,
                "DELETE FROM jobs WHERE " + conditionFormat.formatted(NEXT_JOB)))
        .isEqualTo("40001");
  }

  /** At the new snapshot, each statement would miss job 1 or write it unlike PostgreSQL. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    DELETE FROM tasks | state = 1 WHERE id + 10 IN (SELECT id FROM tasks)
    UPDATE tasks SET state = 8 | state = (SELECT max(state) FROM tasks) WHERE true
    INSERT INTO tasks VALUES (99) | state = 1 WHERE id + 12 = (SELECT id FROM tasks ORDER BY id DESC LIMIT 1 FOR SHARE)
    INSERT INTO tasks VALUES (99) | state = (SELECT id FROM tasks ORDER BY id DESC LIMIT 1 FOR SHARE) WHERE true
    UPDATE jobs SET kind = 2 WHERE id = 1 | state = k FROM generate_series(1, 2) k WHERE kind = k
    UPDATE jobs SET kind = 2 WHERE id = 1 | state = 1 WHERE kind IN (SELECT id FROM projects FOR SHARE)
    """)
  void waiterUsesNoInputOfTheNewSnapshot(String holderStatement, String clauses) {
    client.query("ALTER TABLE jobs ADD kind int DEFAULT 1");

    assertThat(
            runAcrossNewIndex(
                holderStatement, "SELECT 1", "UPDATE jobs SET " + clauses + " AND state = 0"))
        .isEqualTo("40001");
  }

  @Test
  void subqueryKeepsItsResultAfterANodeHasStopped() {
    client.query("BEGIN; SELECT FROM jobs FOR UPDATE; DELETE FROM tasks WHERE id = 11");
    var update =
        startBlocked(
            otherClient, "UPDATE jobs SET state = 1 WHERE id % 20 IN (SELECT id FROM tasks)");
    simulation.runFor(6_000);
    cluster.stopNode(2);
    cluster.connect(0).query("ALTER TABLE jobs ADD extra int");
    client.query("COMMIT");

    assertThat(format(simulation.await(update))).isIn("UPDATE 6", "40001");
  }

  @Test
  void lineageIdentifiesNoTargetAmongManyInsertedRows() {
    boolean[] clearsLineages = {true};
    simulation.addCallObserver(
        (_, _, request, _) -> {
          if (clearsLineages[0]) {
            clearLineages(request);
          }
        });
    client.query("INSERT INTO jobs VALUES (50, 7)");
    client.query("BEGIN; SELECT FROM jobs WHERE id = 50 FOR UPDATE");
    var update = startBlocked(otherClient, "UPDATE jobs SET state = 1 WHERE state = 7");
    thirdClient.query("INSERT INTO jobs VALUES (51, 7)");
    clearsLineages[0] = false;
    thirdClient.query("INSERT INTO jobs SELECT generate_series(100, 200), 7");
    thirdClient.query("CREATE INDEX ON jobs (state)");
    client.query("COMMIT");

    assertThat(format(simulation.await(update))).isEqualTo("40001");
  }

  @Test
  void waiterSkipsAnInsertedRowWithACollidingLineage() {
    simulation.addCallObserver((_, _, request, _) -> clearLineages(request));
    client.query("INSERT INTO jobs VALUES (50, 7)");

    assertThat(
            runAcrossNewIndex(
                "SELECT FROM jobs WHERE id = 50 FOR UPDATE",
                "INSERT INTO jobs VALUES (51, 7)",
                "UPDATE jobs SET state = 1 WHERE state = 7 RETURNING id"))
        .isIn("[[50]]", "40001");
  }

  /** Sets the lineage, the first 3 bytes of a new row's payload, to 0. Release 0.2.0 keeps none. */
  private static void clearLineages(Object request) {
    if (request instanceof PartitionRequest.Envelope envelope
        && envelope.request() instanceof PartitionRequest.Prepare prepare) {
      for (Write write : prepare.writes()) {
        if (write instanceof Write.PutRow put) {
          Arrays.fill(put.payload(), 0, 3, (byte) 0);
        }
      }
    }
  }

  /** The new index replaces another, so the statement cannot be planned without it. */
  private String runAcrossNewIndex(
      String holderStatement, String concurrentWrite, String statement) {
    client.query("CREATE INDEX old_index ON jobs (state) WHERE state < 0");
    client.query("BEGIN; SELECT FROM jobs WHERE id = 1 FOR UPDATE; " + holderStatement);
    var waiter = startBlocked(otherClient, statement);
    thirdClient.query(concurrentWrite);
    simulation.runFor(2_000);
    // The waiter must learn of the changes after the holder's commit, or its new snapshot lacks
    // that.
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.AcquireLocks
                ? 800
                : 0);
    simulation.runFor(150);
    thirdClient.query("DROP INDEX old_index");
    thirdClient.query("CREATE INDEX ON jobs (state)");
    client.query("COMMIT");
    simulation.setCallDelay(_ -> 0);
    return format(simulation.await(waiter));
  }
}
