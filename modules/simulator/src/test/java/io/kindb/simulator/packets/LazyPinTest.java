package io.kindb.simulator.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.kvclient.RetryException.Reason;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Slow queries that frequent schema changes have forced to take a global snapshot. */
class LazyPinTest extends TwoClientTestBase {
  private static final int PARTITION_COUNT = 32;

  /** Three dependent reads. */
  private static final String CHAIN_SQL =
      """
      SELECT version FROM links WHERE id =
        (SELECT next_id FROM links WHERE id = (SELECT next_id FROM links WHERE id = 1))""";

  private final Set<Integer> pinnedPartitionIds = new HashSet<>();

  LazyPinTest() {
    super(SimulatedCluster.startWithOneLoop(1, 3, PARTITION_COUNT));
  }

  @BeforeEach
  void createRows() {
    cluster.waitUntilLatestVersionIsActive();
    client.query("CREATE TABLE links (id int PRIMARY KEY, next_id int, version int)");
    client.query("INSERT INTO links SELECT id, id + 1, 0 FROM generate_series(1, 400) id");
    simulation.setCallObserver(
        (_, _, request, _) -> {
          if (request instanceof PartitionRequest.Envelope(int id, PartitionRequest.Pin _, _)) {
            pinnedPartitionIds.add(id);
          }
        });
  }

  @Test
  void smallQueryPinsOnlyThePartitionsThatItReads() {
    assertThat(runBesideSchemaChanges(CHAIN_SQL, 600).rows()).hasToString("[[0]]");

    assertThat(pinnedPartitionIds).hasSizeBetween(1, 3);
  }

  @Test
  void queryOfManyRowsPinsAllPartitions() {
    String sql =
        "SELECT count(*) FROM generate_series(1, 399) n JOIN links a ON a.id = n JOIN links b ON b.id = a.next_id";

    assertThat(runBesideSchemaChanges(sql, 600).rows()).hasToString("[[399]]");

    assertThat(pinnedPartitionIds).hasSize(PARTITION_COUNT);
  }

  /** Its last row changes all the time, and has lost the snapshot's version when it is read. */
  @Test
  void queryThatOutlastsTheHistoryFinishesWithAFullPin() {
    assertThat(runBesideSchemaChanges(CHAIN_SQL, 1_600).rows()).hasSize(1);

    assertThat(pinnedPartitionIds).hasSize(PARTITION_COUNT);
  }

  /** The first attempt shows that the query is too slow or too large for a lazy pin. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          12  | 1 | SELECT version FROM links WHERE id = first.next_id
          1.5 | 1 | SELECT count(DISTINCT id) FROM large WHERE id > first.next_id
          4   | 3 | SELECT max(version) FROM generate_series(first.next_id, 399) n JOIN links ON id = n
          """)
  void slowQueryLosesNoAttemptToALazyPin(double seconds, long maxRestartCount, String laterSql) {
    client.query("CREATE TABLE large (id int PRIMARY KEY)");
    client.query("INSERT INTO large SELECT generate_series(1, 10000)");

    Promise<SqlResult> result =
        client.execute(
            """
            SELECT (%s) FROM
              (SELECT next_id, pg_sleep(%s)::text AS pause FROM links WHERE id = 1 OFFSET 0) first
            WHERE pause IS NOT NULL"""
                .formatted(laterSql, seconds));
    while (!result.isDone()) {
      if (seconds > 3) {
        otherClient.query("UPDATE links SET version = version + 1 WHERE id = 2");
      }
      simulation.runFor(300);
    }

    result.getValue().requireSuccess();
    assertThat(cluster.countRetries(0, Reason.READ_RESTART)).isBetween(1L, maxRestartCount);
  }

  private SqlResult runBesideSchemaChanges(String sql, long readDelayMillis) {
    simulation.setCallDelay(request -> readsRows(request) ? readDelayMillis : 0);
    Promise<SqlResult> result = client.execute(sql);
    for (int count = 0; !result.isDone(); count++) {
      otherClient.query("CREATE TABLE other_%d (id int PRIMARY KEY)".formatted(count));
      if (readDelayMillis > 1_000) {
        otherClient.query("UPDATE links SET version = version + 1 WHERE id = 3");
      }
      simulation.runFor(300);
    }
    result.getValue().requireSuccess();
    return result.getValue();
  }

  private static boolean readsRows(Object request) {
    return switch (request) {
      case ReadBatch batch ->
          !batch.rowReads().isEmpty()
              || batch.items().stream().anyMatch(item -> readsRows(item.request()));
      case PartitionRequest.Envelope envelope -> readsRows(envelope.request());
      case PartitionRequest.GetRows get ->
          !get.keys().isEmpty() && !(get.time() instanceof ReadTime.Pinned);
      default -> false;
    };
  }
}
