package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.ReadBatch;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Eight workers take the jobs of a queue with SKIP LOCKED. */
class JobQueueTest extends TwoClientTestBase {
  private static final int JOB_COUNT = 800;
  private static final String NEXT_JOB =
      "SELECT id FROM jobs WHERE locked_at IS NULL AND run_at <= now() ORDER BY run_at LIMIT 1 FOR UPDATE SKIP LOCKED";

  JobQueueTest() {
    super(SimulatedCluster.start(1, 3, 256));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM jobs WHERE id = (%s) RETURNING id",
        "UPDATE jobs SET locked_at = now() WHERE id = (%s) RETURNING id",
        "%s"
      })
  void eachJobIsTakenOnceWithBoundedReads(String statementFormat) {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        "CREATE TABLE jobs (id int PRIMARY KEY, run_at timestamptz, locked_at timestamptz)");
    client.query("CREATE INDEX ON jobs (run_at) WITH (ordered = true) WHERE locked_at IS NULL");
    client.query(
        "INSERT INTO jobs SELECT n, now() - interval '1 day' + n * interval '1 s' FROM generate_series(1, %d) n"
            .formatted(JOB_COUNT));
    simulation.runFor(2_000);
    long[] readCount = {0};
    simulation.addCallObserver(
        (_, _, request, _) ->
            readCount[0] +=
                request instanceof ReadBatch batch
                    ? batch.items().size() + batch.rowReads().size()
                    : 0);
    var takenIds = new ArrayList<Object>();
    simulation.await(
        Promise.all(
            IntStream.range(0, 8)
                .mapToObj(
                    index -> {
                      SimulatedConnection worker = cluster.connect(index % 3);
                      return Promise.repeatWhile(
                          () ->
                              takeJob(worker, statementFormat.formatted(NEXT_JOB))
                                  .map(
                                      rows ->
                                          !rows.isEmpty()
                                              && takenIds.add(rows.getFirst().getFirst())));
                    })
                .toList()));
    assertThat(takenIds).hasSize(JOB_COUNT).doesNotHaveDuplicates();
    assertThat(readCount[0]).isLessThan(200L * JOB_COUNT);
  }

  @Test
  void claimIsNeverEmptyWhileJobsAreInsertedAtTheHead() {
    client.query("CREATE TABLE jobs (id int PRIMARY KEY, priority int, taken bool)");
    client.query("CREATE INDEX ON jobs (taken, priority)");
    client.query("INSERT INTO jobs SELECT n, n, false FROM generate_series(1, 500) n");
    int[] nextId = {0};
    var claimedCounts = new ArrayList<Integer>();
    var loops = new ArrayList<Promise<Unit>>();
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      SimulatedConnection producer = cluster.connect(nodeIndex);
      SimulatedConnection worker = cluster.connect(nodeIndex);
      loops.add(
          Promise.repeatWhile(
              () ->
                  producer
                      .execute("INSERT INTO jobs VALUES (%d, %<d, false)".formatted(--nextId[0]))
                      .map(result -> result.error() == null && claimedCounts.size() < 300)));
      loops.add(
          Promise.repeatWhile(
              () ->
                  takeJob(
                          worker,
                          "UPDATE jobs SET taken = true WHERE id = (SELECT id FROM jobs WHERE taken = false"
                              + " ORDER BY priority LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id")
                      .map(rows -> claimedCounts.add(rows.size()) && claimedCounts.size() < 300)));
    }
    simulation.await(Promise.all(loops));
    assertThat(claimedCounts).hasSizeGreaterThanOrEqualTo(300).containsOnly(1);
  }

  private static Promise<List<List<@Nullable Object>>> takeJob(
      SimulatedConnection worker, String statement) {
    if (!statement.equals(NEXT_JOB)) {
      return worker.execute(statement).map(result -> result.requireSuccess().rows());
    }
    return worker
        .execute("BEGIN; " + statement)
        .map(result -> result.requireSuccess().rows())
        .then(
            rows ->
                worker
                    .execute(
                        "DELETE FROM jobs WHERE id = %s; COMMIT"
                            .formatted(rows.isEmpty() ? 0 : rows.getFirst().getFirst()))
                    .map(
                        result -> {
                          result.requireSuccess();
                          return rows;
                        }));
  }
}
