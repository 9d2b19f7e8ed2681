package io.kindb.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Network;
import io.kindb.server.Node;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.SimulatedProcess;
import io.kindb.simulator.runtime.Simulation;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A gateway on a machine of its own. As the real process does, it joins again after its removal.
 */
public final class SimulatedGateway {
  /** A removed gateway's sessions run for up to this long before they are ended. */
  private static final int MAX_EXIT_DELAY_MILLIS = 500;

  private final SimulatedCluster cluster;
  private SimulatedNode machine;
  private @Nullable RunningNode running;
  private Runnable removalListener = () -> {};

  SimulatedGateway(SimulatedCluster cluster, SimulatedNode machine) {
    this.cluster = cluster;
    this.machine = machine;
  }

  public SimulatedNode getMachine() {
    return machine;
  }

  public boolean isReady() {
    return running != null && running.ready;
  }

  /** Returns the node of the running process. */
  public Node getNode() {
    return requireNonNull(running).node;
  }

  /** Returns the id of the running process, or {@code NO_NODE}. */
  public int getNodeId() {
    return running == null ? Network.NO_NODE : running.process.getNetwork().getLocalNodeId();
  }

  /**
   * {@code listener} runs when a process ends because of its removal, before the next one starts.
   */
  public void setRemovalListener(Runnable listener) {
    removalListener = listener;
  }

  /** Returns a connection to a random loop. It is not open unless the gateway is ready. */
  public SimulatedConnection connect() {
    return cluster.openConnection(isReady() ? running : null);
  }

  /** Starts a process with the release of new nodes, unless the machine has one. */
  public void start() {
    if (machine.isRunning()) {
      return;
    }
    machine.wipeDisk();
    machine.setMaxClusterVersion(cluster.getMaxClusterVersionOfNewNodes());
    SimulatedProcess process = machine.start();
    var started =
        new RunningNode(
            process,
            new Node(
                process,
                /* storage= */ null,
                cluster.createOptions(/* zone= */ "", /* isGateway= */ true)));
    running = started;
    Simulation simulation = cluster.getSimulation();
    started
        .node
        .getExit()
        .onValue(
            _ ->
                simulation.schedule(
                    simulation.getRandom().nextInt(MAX_EXIT_DELAY_MILLIS),
                    () -> handleRemoval(process)));
    started.start();
  }

  /** Kills the process, which resets its connections. */
  public void kill() {
    machine.kill();
    disconnectClients();
  }

  /**
   * Cuts the power, which the nodes may notice only by their timeouts. The next process has another
   * address.
   */
  public void replaceMachine() {
    machine.crash();
    machine = cluster.addGatewayMachine();
    disconnectClients();
  }

  Stream<RunningNode> streamProcess() {
    return Stream.ofNullable(running);
  }

  private void handleRemoval(SimulatedProcess process) {
    if (process.isRunning()) {
      removalListener.run();
      kill();
      start();
    }
  }

  private void disconnectClients() {
    if (running != null) {
      running.disconnectClients();
      running = null;
    }
  }
}
