package io.kindb.kvclient;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.StoredRow;
import io.kindb.partition.protocol.UnconfirmedReads;
import io.kindb.replication.ReadQuorum;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.FollowedTerms;
import io.kindb.runtime.Promise;
import io.kindb.simulator.runtime.SimulatedProcess;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A read that is answered in a batch yields {@code BATCHED}, and one that is sent alone Done. */
class ReadBatcherTest {
  private static final PartitionResponse BATCHED = new PartitionResponse.TooLarge(1);
  private static final StoredRow ABSENT_ROW = new StoredRow(null, false);
  private static final PartitionRequest.Read<?> READ =
      new PartitionRequest.GetRows(FenceTag.forTransaction(1), ReadTime.LATEST, List.of());

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final List<List<Integer>> batches = new ArrayList<>();
  private Function<ReadBatch, Promise<ReadBatch.Answers>> script = ReadBatcherTest::answerAll;

  @BeforeEach
  void serveBatches() {
    cluster
        .getNode(1)
        .getProcess()
        .getEventLoop(0)
        .getMessenger()
        .serve(
            ReadBatch.SERVICE,
            (_, batch) -> {
              batches.add(batch.items().stream().map(ReadBatch.Item::partitionId).toList());
              return script.apply(batch);
            });
  }

  @Test
  void groupsReadsByTheLoopCountOfTheFirstAnswer() {
    assertThat(readPartitions(1, 2, 3, 4)).containsOnly(BATCHED);
    assertThat(readPartitions(1, 2, 3, 4)).containsOnly(BATCHED);
    assertThat(batches)
        .containsExactlyInAnyOrder(List.of(1, 2, 3, 4), List.of(1, 3), List.of(2, 4));
  }

  @Test
  void discardsAnAnswerIfTheLocalReplicaLeftTheTermMeanwhile() {
    SimulatedProcess process = cluster.getNode(0).getProcess();
    process.getClusterVersion().observeVersion(ClusterVersion.LATEST, "the test");
    FollowedTerms followedTerms = process.getFollowedTerms();
    followedTerms.setTerm(1, 7);
    followedTerms.setTerm(2, 7);
    readPartitions(1, 2);
    script =
        batch -> {
          followedTerms.setTerm(1, 0);
          int partitionId = batch.items().getFirst().partitionId();
          var quorum = new ReadQuorum(partitionId, 7, 1, new int[] {9}, new long[1]);
          var reads = new UnconfirmedReads(0, List.of(quorum));
          return answerAll(batch).map(answers -> answers.withUnconfirmedReads(reads));
        };
    List<byte[]> keys = List.of(Keys.createRelationPrefix(1, 1), Keys.createRelationPrefix(2, 1));
    var fetch = new RowFetch(1, 1, keys, 1 << 10, Int2LongMaps.EMPTY_MAP, /* allowsLease= */ false);
    cluster.gateway.router().readUnchangedRows(fetch);
    Promise<StoredRow[]> rows = fetch.awaitRows();
    assertThat(readPartitions(1, 2)).containsExactly(PartitionResponse.DONE, BATCHED);
    assertThat(cluster.simulation.await(rows)).containsExactly(null, ABSENT_ROW);
  }

  @Test
  void sendsReadsAloneForAWhileAfterATimeout() {
    script = _ -> new Promise<>();
    assertThat(readPartitions(1)).containsOnly(PartitionResponse.DONE);
    script = ReadBatcherTest::answerAll;
    assertThat(readPartitions(1)).containsOnly(PartitionResponse.DONE);
    cluster.simulation.runFor(1_000);
    assertThat(readPartitions(1)).containsOnly(BATCHED);
  }

  private List<PartitionResponse> readPartitions(int... partitionIds) {
    PartitionRouter router = cluster.gateway.router();
    return List.copyOf(
        cluster.simulation.await(
            Promise.all(
                IntStream.of(partitionIds).mapToObj(id -> router.sendRead(id, READ)).toList())));
  }

  private static Promise<ReadBatch.Answers> answerAll(ReadBatch batch) {
    return Promise.of(
        new ReadBatch.Answers(
            2,
            batch.items().stream().map(_ -> BATCHED).toList(),
            batch.rowReads().stream().map(_ -> ABSENT_ROW).toList(),
            0,
            new long[batch.rowReads().size()]));
  }
}
