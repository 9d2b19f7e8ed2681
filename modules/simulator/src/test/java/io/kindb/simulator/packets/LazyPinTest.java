package io.kindb.simulator.packets;

import static org.assertj.core.api.Assertions.assertThat;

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
