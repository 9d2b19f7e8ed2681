package io.kindb.replication;

import io.kindb.runtime.Disk;
import io.kindb.simulator.runtime.SimulatedNode.DiskImage;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The disk faults of a {@link FaultScenario}. Every majority keeps one intact disk. */
enum DiskFaults {
  NONE(List.of(), /* minVoterCount= */ 1),

  /** One node restarts once from an earlier copy of its files. */
  ONE_RESTORE(List.of(1), /* minVoterCount= */ 3),

  /** Neither the node nor its peers can detect these rollbacks. */
  ROLLBACKS_OF_ONE_NODE(List.of(1), /* minVoterCount= */ 1),

  ROLLBACKS_AND_CORRUPTION_OF_ONE_NODE(List.of(1), /* minVoterCount= */ 3),

  ROLLBACKS_AND_CORRUPTION_OF_TWO_NODES(List.of(1, 2), /* minVoterCount= */ 5);

  private static final long ROLLBACK_PERIOD_MILLIS = 14_000;

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  final List<Integer> nodeIds;

  final int minVoterCount;

  DiskFaults(List<Integer> nodeIds, int minVoterCount) {
    this.nodeIds = nodeIds;
    this.minVoterCount = minVoterCount;
  }

  void scheduleFaults(TestCluster cluster) {
    Simulation simulation = cluster.simulation;
    for (int nodeId : nodeIds) {
      TestNode node = cluster.getNode(nodeId);
      if (this == ONE_RESTORE) {
        simulation.schedule(
            simulation.getRandom().nextInt(10_000), () -> scheduleRestore(simulation, node));
      } else {
        simulation.ignorePeerMarks();
        scheduleRollback(simulation, node, new ArrayList<>());
      }
    }
  }

  private static void scheduleRestore(Simulation simulation, TestNode node) {
    RandomGenerator random = simulation.getRandom();
    DiskImage image = node.machine.copyDisk();
    simulation.schedule(
        random.nextInt(random.nextBoolean() ? 10 : 2_000),
        () -> {
          node.machine.crash();
          node.machine.restoreDisk(image);
          node.start();
        });
  }

  /** Each step saves the disk, so a later rollback can also return to an abandoned original. */
  private void scheduleRollback(Simulation simulation, TestNode node, List<DiskImage> images) {
    RandomGenerator random = simulation.getRandom();
    simulation.schedule(
        random.nextInt(1, 2_000),
        () -> {
          if (node.invalidStore == null && simulation.getNowMillis() < ROLLBACK_PERIOD_MILLIS) {
            images.add(node.machine.copyDisk());
            if (random.nextBoolean()) {
              int age = random.nextBoolean() ? 1 : random.nextInt(images.size());
              rollBack(node, images.get(Math.max(0, images.size() - 1 - age)), random);
            }
            scheduleRollback(simulation, node, images);
          }
        });
  }

  private void rollBack(TestNode node, DiskImage image, RandomGenerator random) {
    if (random.nextBoolean()) {
      node.machine.crash();
    } else {
      node.machine.kill();
    }
    node.machine.rollBackDisk(image);
    if (this != ROLLBACKS_OF_ONE_NODE && random.nextInt(6) == 0) {
      corruptWal(node.machine.getDisk(), random);
    }
    node.start();
  }

  private static void corruptWal(Disk disk, RandomGenerator random) {
    List<String> names = disk.listFiles("wal");
    if (!names.isEmpty()) {
      Disk.DiskFile file = disk.openFile(names.get(random.nextInt(names.size())));
      file.write(random.nextLong(file.getSizeBytes() + 1), new byte[] {-1}, 0, 1);
      file.sync();
    }
  }
}
