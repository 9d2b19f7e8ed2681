package io.kindb.simulator.failure;

import static io.kindb.simulator.failure.FiniteDiskCluster.PARTITION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.runtime.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No repair, move or catch-up overflows the disk of its recipient. */
class DiskReservationTest {
  private static final int MEGABYTE = 1_000_000;
  private static final int TENANT_COUNT = 64;

  /** An eighth of the base reserve of a simulated node. */
  private static final int MAX_OVERDRAFT_BYTES = 32 << 10;

  @Test
  void repairTakesOnlyWhatFitsAndResumesWithMoreSpace() {
    var disks = new FiniteDiskCluster(1, 4);
    disks.loadRows(TENANT_COUNT, 4 * MEGABYTE);
    for (int index = 0; index < 3; index++) {
      SimulatedNode machine = disks.cluster.getMachine(index);
      long usedBytes = SimulatedNode.DEFAULT_DISK_CAPACITY_BYTES - machine.getDisk().getFreeBytes();
      long dataBytes = machine.getProcess().getStorage().measureSize().dataBytes();
      disks.setCapacity(index, usedBytes + dataBytes * 11 / 10 + MEGABYTE);
    }
    disks.setDeadNodeTimeout(5);

    disks.cluster.killNode(3);
    disks.runFor(40_000);

    assertThat(disks.queryProblems()).doesNotContain("full disk");
    assertThat(disks.countMovingPartitions()).isZero();
    assertThat(disks.countPendingMoves()).isPositive();
    disks.insertRows(0).requireSuccess();

    IntStream.range(0, 3).forEach(index -> disks.setCapacity(index, 100 * MEGABYTE));
    disks.runFor(30_000);

    assertThat(IntStream.range(0, 3).mapToLong(disks::queryReplicaCount))
        .containsOnly((long) PARTITION_COUNT);
  }

  @Test
  void returningNodeShedsWhatItCannotCatchUpWith() {
    var disks = new FiniteDiskCluster(1, 4);
    disks.setCapacity(3, 3 * MEGABYTE);
    disks.runFor(2_000);
    disks.cluster.killNode(3);
    disks.loadRows(TENANT_COUNT, 6 * MEGABYTE);

    disks.cluster.startNode(3);
    disks.runFor(60_000);

    assertThat(disks.queryProblems()).doesNotContain("disk", "catching up");
    disks.insertRows(0).requireSuccess();
  }

  @Test
  void nodeThatCannotShedCatchesUpAfterDeletes() {
    var disks = new FiniteDiskCluster(1, 3);
    disks.setCapacity(2, 3 * MEGABYTE);
    disks.runFor(2_000);
    disks.cluster.killNode(2);
    disks.loadRows(TENANT_COUNT, 4 * MEGABYTE);
    disks.cluster.startNode(2);
    disks.runFor(20_000);
    assertThat(disks.queryProblems()).contains("catching up");

    IntStream.range(4, TENANT_COUNT)
        .forEach(tenant -> disks.query("DELETE FROM notes WHERE tenant = " + tenant));
    disks.runFor(40_000);

    assertThat(disks.queryProblems()).doesNotContain("disk", "catching up");
    disks.insertRows(0).requireSuccess();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 1_000, 5_000})
  void restartsDoNotRenewTheOverdraft(int uptimeMillis) {
    var disks = new FiniteDiskCluster(1, 3);
    disks.loadRows(TENANT_COUNT, 4 * MEGABYTE);
    disks.runFor(10_000);
    long freeBytes = disks.cluster.getMachine(2).getDisk().getFreeBytes();
    disks.setCapacity(2, SimulatedNode.DEFAULT_DISK_CAPACITY_BYTES - freeBytes + 2 * MEGABYTE);
    disks.cluster.killNode(2);
    disks.loadRows(TENANT_COUNT, MEGABYTE / 2);
    disks.cluster.startNode(2);
    disks.runFor(20_000);
    long dataBytes = measureDataBytes(disks, 2);

    for (int restartCount = 0; restartCount < 8; restartCount++) {
      disks.cluster.killNode(2);
      disks.cluster.startNode(2);
      disks.runFor(uptimeMillis);
    }
    disks.runFor(10_000);

    assertThat(disks.queryProblems()).contains("full disk", "catching up");
    assertThat(measureDataBytes(disks, 2) - dataBytes).isLessThan(MAX_OVERDRAFT_BYTES);
  }

  @Test
  void catchUpTakesTheReserveWhileAnotherVoterIsSuspect() {
    var disks = new FiniteDiskCluster(1, 3);
    disks.setCapacity(2, 7 * MEGABYTE);
    disks.runFor(2_000);
    disks.cluster.killNode(2);
    disks.loadRows(TENANT_COUNT, 4 * MEGABYTE);

    disks.cluster.crashNode(1);
    disks.cluster.startNode(1);
    disks.cluster.startNode(2);
    disks.runFor(40_000);

    assertThat(disks.queryCount("SELECT count(*) FROM notes"))
        .isEqualTo(4 * MEGABYTE / FiniteDiskCluster.ROW_BYTES);
  }

  @Test
  void nodeFarBelowItsReserveReceivesTheDeletesThatItHasMissed() {
    var disks = new FiniteDiskCluster(1, 3);
    disks.disableUndo();
    disks.loadRows(TENANT_COUNT, 4 * MEGABYTE);
    disks.runFor(10_000);
    long freeBytes = disks.cluster.getMachine(2).getDisk().getFreeBytes();
    disks.setCapacity(2, SimulatedNode.DEFAULT_DISK_CAPACITY_BYTES - freeBytes + MEGABYTE);
    disks.cluster.killNode(2);
    IntStream.range(4, TENANT_COUNT)
        .forEach(tenant -> disks.query("DELETE FROM notes WHERE tenant = " + tenant));

    disks.cluster.startNode(2);
    disks.runFor(30_000);

    assertThat(disks.queryProblems()).doesNotContain("disk", "catching up");
    disks.insertRows(0).requireSuccess();
  }

  @Test
  void decommissionPassesALargePartitionToANodeWithSpace() {
    var disks = new FiniteDiskCluster(1, 3);
    disks.loadRows(/* tenantCount= */ 1, 3 * MEGABYTE);
    disks.cluster.addNode();
    List<Integer> smallIndexes =
        List.of(disks.cluster.addNode(), disks.cluster.addNode(), disks.cluster.addNode());
    smallIndexes.forEach(index -> disks.setCapacity(index, 5 * MEGABYTE));
    disks.runFor(3_000);

    disks.startDecommission(2);
    disks.runFor(90_000);

    assertThat(disks.cluster.isRemoved(2)).isTrue();
    assertThat(disks.countMovingPartitions()).isZero();
    assertThat(disks.queryProblems()).doesNotContain("disk");
    assertThat(smallIndexes).allMatch(index -> disks.queryReplicaCount(index) > 0);
  }

  @Test
  void newMetadataLeaderPlansNothingForANodeWithoutAReport() {
    var disks = new FiniteDiskCluster(1, 4);
    int smallIndex = disks.cluster.listMetadataLeaders().getFirst();
    disks.gatewayIndex = (smallIndex + 1) % 4;
    disks.loadRows(TENANT_COUNT, 4 * MEGABYTE);
    disks.cluster.getMachine(smallIndex).setDiskCapacityBytes(3 * MEGABYTE);
    disks.runFor(60_000);
    disks.setCapacity(smallIndex, 3 * MEGABYTE);
    long replicaCount = disks.queryReplicaCount(smallIndex);

    disks.cluster.killNode(smallIndex);
    disks.runFor(4_000);
    disks.cluster.startNode(smallIndex);

    for (int step = 0; step < 60; step++) {
      disks.runFor(200);
      assertThat(disks.query("SELECT 1 FROM kindb.partitions WHERE state = 'moving'")).isEmpty();
    }
    assertThat(disks.queryReplicaCount(smallIndex)).isEqualTo(replicaCount);
  }

  private static long measureDataBytes(FiniteDiskCluster disks, int nodeIndex) {
    return disks.cluster.getMachine(nodeIndex).getProcess().getStorage().measureSize().dataBytes();
  }
}
