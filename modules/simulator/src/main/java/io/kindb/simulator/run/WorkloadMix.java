package io.kindb.simulator.run;

import io.kindb.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;

/**
 * Draws the workloads of a seed. Leaving some out keeps the seed short, and gives the others more
 * of the cluster's schema changes, which run one at a time.
 */
final class WorkloadMix {
  private WorkloadMix() {}

  static List<Workload> drawWorkloads(
      Scenario scenario, SimulatedCluster cluster, FaultInjector faults, RunStatistics statistics) {
    var choices = new Choices(cluster.getSimulation().getRandom());
    var workloads = new ArrayList<Workload>();
    workloads.add(
        choices.drawChance(55)
            ? new RowWorkload(scenario, cluster.getSimulation(), statistics)
            : new ConstraintWorkload(scenario, cluster, statistics));
    if (scenario == Scenario.BACKUP) {
      workloads.add(
          switch (choices.random().nextInt(4)) {
            case 0 -> new TenantWorkload(cluster, faults, statistics);
            case 1 -> new MigrationWorkload(cluster, choices, statistics);
            default -> new TransferWorkload(choices.random(), statistics);
          });
    } else if (scenario.runsAllWorkloads()) {
      workloads.add(new TransferWorkload(choices.random(), statistics));
      workloads.add(new CounterWorkload(cluster, faults, statistics));
      if (!cluster.listGateways().isEmpty()) {
        workloads.add(new AdvisoryLockWorkload(faults, choices, statistics));
      }
      if (choices.drawChance(70)) {
        workloads.add(new TenantWorkload(cluster, faults, statistics));
      }
      if (choices.drawChance(35)) {
        workloads.add(new OverlapWorkload(cluster, faults, choices, statistics));
      }
      if (choices.drawChance(35)) {
        workloads.add(new SubqueryWorkload(choices, statistics));
      }
      if (choices.drawChance(40)) {
        workloads.add(new LockWorkload(cluster.getSimulation(), statistics));
      }
      if (choices.drawChance(20)) {
        workloads.add(new CheckThenActWorkload(choices, statistics));
      }
      if (choices.drawChance(25)) {
        workloads.add(new DocumentWorkload(choices, statistics));
      }
      if (choices.drawChance(25)) {
        workloads.add(new SequenceWorkload(choices, statistics));
      }
      if (choices.drawChance(30)) {
        workloads.add(new MigrationWorkload(cluster, choices, statistics));
      }
      if (choices.drawChance(20)) {
        workloads.add(new ReassignmentWorkload(cluster, choices, statistics));
      }
      if (choices.drawChance(50)) {
        workloads.add(new UndoWorkload(cluster, choices, statistics));
      }
    }
    workloads.forEach(
        workload -> statistics.countEvent("workload: " + workload.getClass().getSimpleName()));
    return workloads;
  }
}
