package io.kindb.simulator.runtime;

import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Disk;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.FollowedTerms;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.core.AddressBook;
import io.kindb.runtime.core.BoundedHybridClock;
import io.kindb.runtime.core.CongestionMonitor;
import io.kindb.runtime.core.NodeContext;
import io.kindb.runtime.core.PeerEchoes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One run of a node, from its start to its crash. Afterwards none of its tasks runs. */
public final class SimulatedProcess implements NodeContext {
  private final Simulation simulation;
  private final SimulatedNode node;
  private final SimulatedDisk disk;
  private final SimulatedStorage storage;
  private final SplittableRandom random;
  private final AddressBook addressBook;
  private final SimulatedTransport transport;
  private final HybridClock clock;
  private final MemoryBudget memoryBudget;
  private final ClusterVersion clusterVersion;
  private final CongestionMonitor congestionMonitor = new CongestionMonitor();
  private final FollowedTerms followedTerms = new FollowedTerms();
  private final PeerEchoes peerEchoes = new PeerEchoes();
  private final List<EventLoop> loops = new ArrayList<>();
  private final List<Runnable> unfinishedBlockingWork = new ArrayList<>();
  private final List<Runnable> tasksOnResume = new ArrayList<>();
  private boolean running = true;
  private boolean paused;
  private long finishedBlockingCount;
  private boolean started;

  SimulatedProcess(
      Simulation simulation,
      SimulatedNode node,
      int loopCount,
      SimulatedDisk disk,
      SimulatedStorage storage,
      SplittableRandom random) {
    this.simulation = simulation;
    this.node = node;
    this.disk = disk;
    this.memoryBudget = new MemoryBudget(node.getMemoryBudgetBytes());
    this.storage = storage;
    disk.setAvailableBytes(() -> node.getDiskCapacityBytes() - storage.measureSize().fileBytes());
    disk.setCapacityCheck(node::isDiskCapacityEnforced);
    this.random = random;
    this.clusterVersion = new ClusterVersion(node.getMaxClusterVersion());
    this.addressBook = new AddressBook(node.getAddress());
    this.transport = new SimulatedTransport(simulation.getNetwork(), this);
    this.clock = new BoundedHybridClock(disk, node::getWallClockMicros, this::executeBlocking);
    for (int index = 0; index < loopCount; index++) {
      loops.add(new SimulatedLoop(simulation, this, index, random.split()));
    }
  }

  @Override
  public List<EventLoop> getEventLoops() {
    return loops;
  }

  @Override
  public long getWallClockMicros() {
    return node.getWallClockMicros();
  }

  @Override
  public ClusterVersion getClusterVersion() {
    return clusterVersion;
  }

  @Override
  public HybridClock getClock() {
    return clock;
  }

  @Override
  public AddressBook getNetwork() {
    return addressBook;
  }

  @Override
  public Disk getDisk() {
    return disk;
  }

  @Override
  public FollowedTerms getFollowedTerms() {
    return followedTerms;
  }

  @Override
  public PeerEchoes getPeerEchoes() {
    return peerEchoes;
  }

  @Override
  public CongestionMonitor getCongestionMonitor() {
    return congestionMonitor;
  }

  @Override
  public boolean isPacingForced() {
    return simulation.isPacingForced();
  }

  @Override
  public boolean arePeerMarksIgnored() {
    return simulation.arePeerMarksIgnored();
  }

  @Override
  public SimulatedTransport getTransport() {
    return transport;
  }

  @Override
  public MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  public SimulatedStorage getStorage() {
    return storage;
  }

  public SimulatedNode getNode() {
    return node;
  }

  public boolean isRunning() {
    return running;
  }

  public boolean isPaused() {
    return paused;
  }

  /** Stops or resumes the tasks of one loop, as an endless loop or a blocked system call does. */
  public void setLoopStalled(int loopIndex, boolean stalled) {
    ((SimulatedLoop) loops.get(loopIndex)).setStalled(stalled);
  }

  /** Ends the start-up, after which a loop that accesses the disk fails the simulation. */
  public void finishStartUp() {
    started = true;
  }

  /** Runs one {@code turn} of a loop. */
  void runIteration(Runnable turn) {
    disk.setAccessForbidden(started);
    try {
      turn.run();
    } finally {
      disk.setAccessForbidden(false);
    }
  }

  /** Runs {@code task} now, or when a pause ends, or never if the process has stopped. */
  void runWhenActive(Runnable task) {
    if (paused) {
      tasksOnResume.add(task);
    } else if (running) {
      task.run();
    }
  }

  /** Runs {@code work} after a random latency, so concurrent work completes in any order. */
  void executeBlocking(Runnable work) {
    unfinishedBlockingWork.add(work);
    simulation.scheduleAt(
        simulation.getNowNanos() + node.drawBlockingLatencyNanos(),
        () ->
            runWhenActive(
                () -> {
                  unfinishedBlockingWork.remove(work);
                  work.run();
                  finishedBlockingCount++;
                }));
  }

  /** Tells a test which events stand for the work of another thread than an event loop. */
  public long getFinishedBlockingCount() {
    return finishedBlockingCount;
  }

  void setPaused(boolean newPaused) {
    paused = newPaused;
    if (!paused) {
      for (Runnable task : tasksOnResume) {
        simulation.scheduleAt(simulation.getNowNanos(), () -> runWhenActive(task));
      }
      tasksOnResume.clear();
    }
  }

  /** Stops all loops. Blocking work in progress is interrupted between two disk operations. */
  void stop(boolean notifyPeers) {
    running = false;
    paused = false;
    for (Runnable work : List.copyOf(unfinishedBlockingWork)) {
      if (random.nextInt(4) != 0) {
        disk.runWithOperationLimit(random.nextInt(4), work);
      }
    }
    transport.closeLinks(notifyPeers);
    simulation.cancelTimers(this);
  }
}
