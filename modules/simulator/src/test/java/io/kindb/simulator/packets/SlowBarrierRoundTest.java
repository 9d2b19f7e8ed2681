package io.kindb.simulator.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Global snapshots while every node answers after 150 ms, which is too late for a read batch. */
class SlowBarrierRoundTest extends TwoClientTestBase {
  private static final int PARTITION_COUNT = 1_024;
  private static final String BLOCK =
      "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM tasks WHERE id = 1; COMMIT";

  private int closeCount;
  private int openCount;

  SlowBarrierRoundTest() {
    super(SimulatedCluster.startWithOneLoop(1, 3, PARTITION_COUNT));
  }

  @BeforeEach
  void delayReads() {
    cluster.waitUntilLatestVersionIsActive();
    client.query("CREATE TABLE tasks (id int PRIMARY KEY)");
    simulation.runFor(5_000);
    client.query(BLOCK);
    simulation.setCallDelay(
        request -> request instanceof LoopScan || !listReadTimes(request).isEmpty() ? 150 : 0);
    simulation.setCallObserver(
        (_, _, request, _) -> {
          for (ReadTime time : listReadTimes(request)) {
            openCount += time instanceof ReadTime.OpenBarrier ? 1 : 0;
            closeCount += time instanceof ReadTime.CloseBarrier ? 1 : 0;
          }
        });
  }

  @Test
  void barrierWithAnArbiterAsksNoPartitionAlone() {
    // The client's loop and the coordinating one each learn that rounds are slow.
    client.query(BLOCK);
    client.query(BLOCK);
    openCount = 0;
    closeCount = 0;

    client.query(BLOCK);

    assertThat(openCount + closeCount).isZero();
  }

  /** The first barrier is blocking. It reaches no loop, and expires in each partition. */
  @Test
  void firstExpiryEndsTheRound() {
    simulation.setCallDelay(
        request ->
            request instanceof LoopScan scan
                    && scan.scan().time() instanceof ReadTime.OpenBarrier open
                    && open.arbiter() == null
                ? 60_000
                : listReadTimes(request).isEmpty() ? 0 : 150);
    client.query(BLOCK);

    assertThat(closeCount).isBetween(1, PARTITION_COUNT / 2);
  }

  private static List<ReadTime> listReadTimes(Object request) {
    return switch (request) {
      case PartitionRequest.Envelope(_, PartitionRequest.Read<?> read, _) -> List.of(read.time());
      case ReadBatch batch -> batch.items().stream().map(item -> item.request().time()).toList();
      default -> List.of();
    };
  }
}
