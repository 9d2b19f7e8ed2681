package io.kindb.simulator.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.NetworkConditions;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Counts the frames between 48 nodes with 4,096 partitions, and the calls and serial round trips of
 * each request type. It prints the figures of docs/performance.md. The tests share one cluster.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PacketCountTest {
  private static final int NODE_COUNT = 48;
  private static final int SAMPLE_COUNT = 10;
  private static final int ROUND_TRIP_MICROS = 10_000;
  private static final int REQUESTS_PER_MILLI = 50;

  /** A node can then send and receive about 7,700 frames a second, as on a tunnelled network. */
  private static final long FRAME_COST_MICROS = 65;

  private final SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(1, NODE_COUNT, 4_096);
  private final Simulation simulation = cluster.getSimulation();
  private final TrackerTables tables =
      new TrackerTables(cluster.connect(0), new SplittableRandom(1));
  private final MixTraffic traffic = new MixTraffic(cluster, tables);
  private long callCount;

  PacketCountTest() {
    // A gateway validates the rows of a node from which it has had no answer since their write.
    for (int nodeIndex = 0; nodeIndex < SAMPLE_COUNT; nodeIndex++) {
      cluster
          .connect(nodeIndex)
          .query("SELECT FROM generate_series(1, 1000) id JOIN tasks USING (id)");
    }
    simulation.runFor(20_000);
    simulation.setCallObserver(
        (_, _, request, _) -> {
          if (isAwaitedByClient(request)) {
            callCount++;
          }
        });
  }

  @Order(1)
  @ParameterizedTest
  @CsvSource({
    "READ_BY_KEY, 1, 1",
    "LIST_CHILDREN, 1.5, 1",
    "INSERT, 2, 3",
    "UPDATE, 2, 1",
    "REASSIGN_TASK, 3, 3",
    "MOVE_TASK, 4, 7",
    "DELETE_LEAF, 2, 1",
    "DELETE_TASK, 4, 4",
    "DELETE_PROJECT, 4, 33",
    "DELETE_WORKSPACE, 5.2, 78",
    "DELETE_USER, 4, 12"
  })
  void requestAloneStaysWithinItsBudget(TrackerRequest type, double maxRounds, int maxCalls) {
    simulation
        .getNetwork()
        .setConditions(
            new NetworkConditions(ROUND_TRIP_MICROS / 2, ROUND_TRIP_MICROS / 2, 0, 0, 0, 0));
    callCount = 0;
    long latencyNanos = 0;
    for (int count = 0; count < SAMPLE_COUNT; count++) {
      SimulatedConnection connection = cluster.connect(count);
      long startNanos = simulation.getNowNanos();
      connection.query(tables.createStatement(type));
      latencyNanos += simulation.getNowNanos() - startNanos;
    }
    double calls = (double) callCount / SAMPLE_COUNT;
    double rounds = latencyNanos / 1e3 / ROUND_TRIP_MICROS / SAMPLE_COUNT;
    System.out.printf("%s: %.1f round trips, %.1f calls%n", type, rounds, calls);
    assertThat(rounds).isLessThan(maxRounds + 0.4);
    assertThat(calls).isLessThanOrEqualTo(maxCalls);
  }

  @Order(3)
  @Test
  void slowDiskDelaysNoWriteForLong() {
    cluster.getMachine(1).setMaxBlockingLatencyMicros(400_000);
    MixTraffic.Report report = traffic.run(REQUESTS_PER_MILLI, 250);
    assertThat(report.computePercentile(TrackerRequest.UPDATE, 99)).isLessThan(50);
  }

  @Order(2)
  @Test
  void mixSharesFrames() {
    simulation.getNetwork().setConditions(new NetworkConditions(600, 1_600, 0, 0, 0, 0));
    simulation.getNetwork().setFrameCostMicros(FRAME_COST_MICROS);
    traffic.run(REQUESTS_PER_MILLI, 250);
    MixTraffic.Report report = traffic.run(REQUESTS_PER_MILLI, 200);
    System.out.println(report);

    assertThat(report.computePercentile(TrackerRequest.READ_BY_KEY, 99)).isLessThan(30);
    assertThat(report.computePercentile(TrackerRequest.UPDATE, 99)).isLessThan(40);

    // After the backlog from before pacing, the frames must stay within the nodes' capacity.
    traffic.run(REQUESTS_PER_MILLI, 400);
    MixTraffic.Report steadyReport = traffic.run(REQUESTS_PER_MILLI, 200);
    assertThat(steadyReport.framesPerRequest()).isLessThan(7);
    assertThat(steadyReport.computePercentile(TrackerRequest.READ_BY_KEY, 50)).isLessThan(11);
    assertThat(steadyReport.computePercentile(TrackerRequest.LIST_CHILDREN, 50)).isLessThan(19);
    // One burst decides the p99 of a window, so the five windows together have the lower bound.
    List<MixTraffic.Report> windows =
        Stream.iterate(steadyReport, _ -> traffic.run(REQUESTS_PER_MILLI, 200)).limit(5).toList();
    MixTraffic.Report total = MixTraffic.Report.mergeReports(windows);
    System.out.println(total);
    assertThat(total.computePercentile(TrackerRequest.READ_BY_KEY, 99)).isLessThan(20);
    for (MixTraffic.Report window : windows) {
      assertThat(window.computePercentile(TrackerRequest.READ_BY_KEY, 99)).isLessThan(30);
    }
  }

  /** An {@code AwaitRows} without rows is a ping. */
  private static boolean isAwaitedByClient(Object request) {
    if (request instanceof PartitionRequest.Envelope envelope) {
      return switch (envelope.request()) {
        case PartitionRequest.Resolve _,
            PartitionRequest.RecoverVote _,
            PartitionRequest.RemoveEntries _ ->
            false;
        case PartitionRequest.AwaitRows await -> !await.keys().isEmpty();
        default -> true;
      };
    }
    return request instanceof ReadBatch;
  }
}
