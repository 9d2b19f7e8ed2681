package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.replication.NodePhase;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits of 4 MB over links of 8 Mbit/s. */
class SlowLinkCommitTest extends TwoClientTestBase {
  @Test
  void largeCommitSucceeds() {
    assertThat(insertOverSlowLinks(400).error()).isNull();
  }

  /** A link that went down, or an early recovery, would end the first attempt. */
  @ParameterizedTest
  @ValueSource(ints = {4, 400})
  void largeCommitIsSentOnce(int rowCount) {
    var prepares = new ArrayList<Integer>();
    simulation.setCallObserver(
        (_, _, request, _) -> {
          if (request instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.Prepare) {
            prepares.add(envelope.partitionId());
          }
        });

    assertThat(insertOverSlowLinks(rowCount).error()).isNull();

    assertThat(prepares).isNotEmpty().doesNotHaveDuplicates();
  }

  /** The prepare of 7 MB arrives after 7 s. Other commits raise the watermarks. */
  @Test
  void latePreparesSucceedBesideOtherCommits() {
    client.query(
        """
        CREATE TABLE tasks (workspace_id int, id int, body text, PRIMARY KEY (workspace_id, id));
        CREATE TABLE counters (id int PRIMARY KEY, n int);
        INSERT INTO counters SELECT generate_series(1, 50), 0""");
    var _ =
        Promise.repeatWhile(
            () ->
                otherClient
                    .execute("UPDATE counters SET n = n + 1; COMMIT; SELECT pg_sleep(0.5)")
                    .map(_ -> true));
    simulation.runFor(20_000);
    client.query(
        "BEGIN; INSERT INTO tasks SELECT greatest(1, n - 6980), n, repeat('x', 1000) FROM generate_series(1, 7000) n");
    simulation.getNetwork().setBytesPerSecond(1_000_000);

    assertThat(client.awaitResult("COMMIT").error()).isNull();
  }

  /** A lagging follower installs a snapshot that contains the prepared transaction. */
  @Test
  void commitOfWideRowsIsAtomic() {
    SqlResult insert = insertOverSlowLinks(4);
    simulation.getNetwork().setBytesPerSecond(1_000_000_000);
    simulation.runFor(60_000);

    assertThat(countRows("files")).isIn(4L, insert.error() == null ? 4L : 0L);
    assertThat(client.query("TABLE kindb.check")).isEmpty();
  }

  /** The time for a slow link exceeds the timeout of a read. */
  @Test
  void largeCommitOfAPausedGatewayFailsNoReader() {
    client.query("CREATE TABLE files (id int PRIMARY KEY, body text)");
    // The successor of a paused leader would recover the transaction at once.
    cluster.waitUntilLatestVersionIsActive();
    cluster.getNode(0).setPhase(NodePhase.WARMING_UP);
    simulation.runFor(5_000);
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope(_, PartitionRequest.Resolve _, _)
                ? 60_000
                : 0);
    client.query("INSERT INTO files SELECT n, repeat('x', 10000) FROM generate_series(1, 800) n");
    simulation.runFor(200);
    simulation.setCallDelay(_ -> 0);

    cluster.getMachine(0).pause();

    assertThat(countRows("files")).isEqualTo(800);
  }

  private SqlResult insertOverSlowLinks(int rowCount) {
    client.query("CREATE TABLE files (id int PRIMARY KEY, body text)");
    simulation.getNetwork().setBytesPerSecond(1_000_000);
    return client.awaitResult(
        "INSERT INTO files SELECT n, repeat('x', %d) FROM generate_series(1, %d) n"
            .formatted(4_000_000 / rowCount, rowCount));
  }
}
