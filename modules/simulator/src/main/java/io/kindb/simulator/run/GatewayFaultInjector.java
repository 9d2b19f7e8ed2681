package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.control.AdminResponse;
import io.kindb.control.NodeStatus;
import io.kindb.runtime.ClusterFeature;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedGateway;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.SimulatedProcess;
import io.kindb.simulator.runtime.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Kills, pauses, isolates and skews gateways, beside the faults of the nodes. Checks that the
 * cluster removes those that have died, and none that it could reach.
 */
final class GatewayFaultInjector {
  private static final int MAX_GAP_MILLIS = 8_000;

  /** About half of the faults outlast the 7 s after which a gateway is removed. */
  private static final int MAX_FAULT_MILLIS = 14_000;

  private static final long SAMPLE_INTERVAL_MILLIS = 100;

  /** A process that was paused or cut off for less than this in total must not be removed. */
  private static final long MIN_REMOVABLE_MILLIS = 2_000;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final RunStatistics statistics;
  private final Map<SimulatedProcess, Long> impairedMillisByProcess = new HashMap<>();

  private boolean stopped;

  GatewayFaultInjector(SimulatedCluster cluster, RunStatistics statistics) {
    this.cluster = cluster;
    this.statistics = statistics;
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
  }

  void start() {
    for (SimulatedGateway gateway : cluster.listGateways()) {
      gateway.setRemovalListener(() -> checkRemoval(gateway));
      gateway.getMachine().jumpClock(random.nextLong(-1_000, 1_000));
      sampleImpairment(gateway);
      scheduleFault(gateway);
    }
  }

  /** Pauses the gateway of a statement that is about to be sent, for long enough to be removed. */
  void scheduleImminentPause(int sqlNodeIndex, long maxDelayMillis) {
    int index = sqlNodeIndex - cluster.getNodeCount();
    if (index < 0) {
      return;
    }
    SimulatedGateway gateway = cluster.listGateways().get(index);
    simulation.schedule(
        random.nextLong(maxDelayMillis),
        () -> {
          if (!stopped && gateway.isReady()) {
            statistics.countEvent("gateway: pause during a statement");
            gateway.getMachine().pause();
            simulation.schedule(MAX_FAULT_MILLIS, () -> recoverGateway(gateway));
          }
        });
  }

  /** Ends all faults and starts every gateway. */
  void stop() {
    stopped = true;
    cluster.listGateways().forEach(GatewayFaultInjector::recoverGateway);
  }

  /** Returns whether every gateway serves, and {@code status} lists no other. */
  boolean areGatewaysSettled(AdminResponse.Status status) {
    List<SimulatedGateway> gateways = cluster.listGateways();
    // A run can end before the upgrade that admits gateways.
    return !ClusterFeature.GATEWAYS.isActiveIn(status.clusterVersion())
        || (gateways.stream().allMatch(SimulatedGateway::isReady)
            && status.gateways().stream()
                .map(NodeStatus::nodeId)
                .toList()
                .equals(gateways.stream().map(SimulatedGateway::getNodeId).sorted().toList()));
  }

  /** The next fault follows the end of this one, and a gap in which the gateway can serve. */
  private void scheduleFault(SimulatedGateway gateway) {
    simulation.schedule(
        random.nextInt(MAX_GAP_MILLIS),
        () -> {
          if (!stopped) {
            injectFault(gateway);
            simulation.schedule(
                random.nextInt(random.nextInt(3) == 0 ? MAX_FAULT_MILLIS / 20 : MAX_FAULT_MILLIS),
                () -> {
                  simulation.getNetwork().reconnect(gateway.getMachine());
                  recoverGateway(gateway);
                  scheduleFault(gateway);
                });
          }
        });
  }

  private void injectFault(SimulatedGateway gateway) {
    SimulatedNode machine = gateway.getMachine();
    switch (random.nextInt(8)) {
      case 0 -> {
        statistics.countEvent("gateway: kill");
        gateway.kill();
      }
      case 1 -> {
        statistics.countEvent("gateway: machine replaced");
        gateway.replaceMachine();
      }
      case 2, 3, 4 -> {
        statistics.countEvent("gateway: pause");
        machine.pause();
      }
      case 5, 6 -> {
        statistics.countEvent("gateway: isolation");
        simulation.getNetwork().isolate(machine);
      }
      default -> {
        statistics.countEvent("gateway: clock jump");
        machine.jumpClock(random.nextLong(-300_000, 300_000));
      }
    }
  }

  private static void recoverGateway(SimulatedGateway gateway) {
    gateway.start();
    gateway.getMachine().resume();
  }

  private void sampleImpairment(SimulatedGateway gateway) {
    SimulatedNode machine = gateway.getMachine();
    if (machine.isRunning()
        && (machine.getProcess().isPaused() || simulation.getNetwork().hasBlockedLink(machine))) {
      impairedMillisByProcess.merge(machine.getProcess(), SAMPLE_INTERVAL_MILLIS, Long::sum);
    }
    if (!stopped) {
      simulation.schedule(SAMPLE_INTERVAL_MILLIS, () -> sampleImpairment(gateway));
    }
  }

  /** The time before the admission counts too, since the gateway may have missed the answer. */
  private void checkRemoval(SimulatedGateway gateway) {
    long impairedMillis =
        impairedMillisByProcess.getOrDefault(gateway.getMachine().getProcess(), 0L);
    checkInvariant(
        impairedMillis >= MIN_REMOVABLE_MILLIS,
        "gateway nodeId=%d was removed after impairedMillis=%d",
        gateway.getNodeId(),
        impairedMillis);
    statistics.countEvent("gateway: returned after its removal");
  }
}
