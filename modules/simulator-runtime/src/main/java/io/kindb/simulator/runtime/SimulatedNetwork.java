package io.kindb.simulator.runtime;

import io.kindb.runtime.NodeAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Decides whether and when each frame arrives. */
public final class SimulatedNetwork {
  private static final long RETRANSMISSION_TIMEOUT_NANOS = 200_000_000;
  private static final long PROGRESS_INTERVAL_NANOS = 100_000_000;

  private record Link(int sourceIndex, int destinationIndex) {}

  private final Simulation simulation;
  private final RandomGenerator random;
  private final List<BitSet> blockedDestinationsBySource = new ArrayList<>();
  private NetworkConditions conditions = NetworkConditions.RELIABLE;
  private final Map<Integer, FrameProcessor> processorsByNodeIndex = new HashMap<>();
  private final Map<Integer, Double> retransmissionProbabilitiesByNodeIndex = new HashMap<>();
  private final Map<Integer, Long> distanceNanosByNodeIndex = new HashMap<>();
  private final Map<Integer, Long> jitterNanosByNodeIndex = new HashMap<>();
  private final Map<Link, Long> delayEndNanosByLink = new HashMap<>();
  private long frameCostNanos;
  private long contentionDelayNanos;
  private long nanosPerByte;
  private long frameCount;

  SimulatedNetwork(Simulation simulation, RandomGenerator random) {
    this.simulation = simulation;
    this.random = random;
  }

  public void setConditions(NetworkConditions newConditions) {
    conditions = newConditions;
  }

  /** Makes each node send and receive one frame at a time, each in {@code costMicros}. */
  public void setFrameCostMicros(long costMicros) {
    frameCostNanos = 1_000 * costMicros;
  }

  /**
   * Adds a random delay at each end of a frame, whose mean is {@code delayMicros} while frames take
   * half of that node's time, and grows as in a queue.
   */
  public void setContentionDelayMicros(long delayMicros) {
    contentionDelayNanos = 1_000 * delayMicros;
  }

  /** Limits the bandwidth of each connection. */
  public void setBytesPerSecond(long bytesPerSecond) {
    nanosPerByte = 1_000_000_000 / bytesPerSecond;
  }

  /** Makes {@code source} lose packets, each of which delays its connection as it does in TCP. */
  public void setRetransmissionProbability(SimulatedNode source, double probability) {
    retransmissionProbabilitiesByNodeIndex.put(source.getIndex(), probability);
  }

  /** Places {@code node} on a line, where others are at 0. A frame takes the difference longer. */
  public void setDistanceMicros(SimulatedNode node, long distanceMicros) {
    distanceNanosByNodeIndex.put(node.getIndex(), 1_000 * distanceMicros);
  }

  /**
   * Delays each frame from or to {@code node} by a random time with the mean {@code meanMicros}.
   */
  public void setJitterMicros(SimulatedNode node, long meanMicros) {
    jitterNanosByNodeIndex.put(node.getIndex(), 1_000 * meanMicros);
  }

  /** Drops every frame from {@code source} to {@code destination}, in this direction only. */
  public void block(SimulatedNode source, SimulatedNode destination) {
    getBlockedDestinations(source).set(destination.getIndex());
  }

  /** Blocks both directions between the nodes of {@code side} and all other current nodes. */
  public void partition(Collection<SimulatedNode> side) {
    for (SimulatedNode other : simulation.getNodes()) {
      if (!side.contains(other)) {
        for (SimulatedNode member : side) {
          block(member, other);
          block(other, member);
        }
      }
    }
  }

  public void isolate(SimulatedNode node) {
    partition(List.of(node));
  }

  /** Makes the frames of one direction arrive only after {@code durationMillis} from now. */
  public void delayLink(SimulatedNode source, SimulatedNode destination, long durationMillis) {
    delayEndNanosByLink.put(
        new Link(source.getIndex(), destination.getIndex()),
        simulation.getNowNanos() + durationMillis * 1_000_000);
  }

  /** Removes the blocks from and to {@code node}. */
  public void reconnect(SimulatedNode node) {
    blockedDestinationsBySource.forEach(destinations -> destinations.clear(node.getIndex()));
    if (node.getIndex() < blockedDestinationsBySource.size()) {
      blockedDestinationsBySource.get(node.getIndex()).clear();
    }
  }

  public boolean hasBlockedLink(SimulatedNode node) {
    return simulation.getNodes().stream()
        .anyMatch(other -> isBlocked(node, other) || isBlocked(other, node));
  }

  /** Removes all blocks. The conditions remain. */
  public void heal() {
    blockedDestinationsBySource.clear();
  }

  /** Returns the number of frames sent so far, including lost ones. */
  public long getFrameCount() {
    return frameCount;
  }

  @Nullable SimulatedNode findNode(NodeAddress address) {
    for (SimulatedNode node : simulation.getNodes()) {
      if (node.getAddress().equals(address)) {
        return node;
      }
    }
    return null;
  }

  /**
   * Runs {@code delivery} any number of times. Returns the arrival time that the connection's next
   * frame must not precede, given {@code previousArrivalNanos} for this one. Runs {@code
   * progressListener} periodically while the bytes of a long frame arrive.
   */
  long transmitFrame(
      SimulatedNode source,
      SimulatedNode destination,
      byte[] frame,
      long previousArrivalNanos,
      Runnable progressListener,
      Runnable reception) {
    frameCount++;
    simulation.recordTrace(Arrays.hashCode(frame));
    if (isBlocked(source, destination) || drawOutcome(conditions.lossProbability())) {
      return previousArrivalNanos;
    }
    Runnable delivery = reception;
    long queueDelayNanos = drawJitterNanos(source) + drawJitterNanos(destination);
    if (frameCostNanos > 0) {
      queueDelayNanos +=
          enqueueFrame(source)
              - simulation.getNowNanos()
              + drawContentionNanos(source)
              + drawContentionNanos(destination);
      delivery = () -> simulation.scheduleAt(enqueueFrame(destination), reception);
    }
    while (drawOutcome(
        retransmissionProbabilitiesByNodeIndex.getOrDefault(source.getIndex(), 0.0))) {
      queueDelayNanos += RETRANSMISSION_TIMEOUT_NANOS;
    }
    long distanceNanos =
        Math.abs(
            distanceNanosByNodeIndex.getOrDefault(source.getIndex(), 0L)
                - distanceNanosByNodeIndex.getOrDefault(destination.getIndex(), 0L));
    long minArrivalNanos =
        Math.max(
            previousArrivalNanos,
            delayEndNanosByLink.getOrDefault(
                new Link(source.getIndex(), destination.getIndex()), 0L));
    long arrivalNanos =
        Math.max(minArrivalNanos, drawArrivalNanos() + distanceNanos + queueDelayNanos)
            + nanosPerByte * frame.length;
    for (long remainingNanos = nanosPerByte * frame.length - PROGRESS_INTERVAL_NANOS;
        remainingNanos > 0;
        remainingNanos -= PROGRESS_INTERVAL_NANOS) {
      simulation.scheduleAt(arrivalNanos - remainingNanos, progressListener);
    }
    if (drawOutcome(conditions.duplicateProbability())) {
      simulation.scheduleAt(
          arrivalNanos + drawDelayNanos(conditions.maxDuplicateDelayMicros()), delivery);
    }
    boolean reordered = drawOutcome(conditions.reorderProbability());
    simulation.scheduleAt(
        arrivalNanos + (reordered ? drawDelayNanos(NetworkConditions.MAX_REORDER_MICROS) : 0),
        delivery);
    return arrivalNanos;
  }

  /** Runs {@code delivery} once, unless the direction is blocked. */
  void transmitReset(SimulatedNode source, SimulatedNode destination, Runnable delivery) {
    if (!isBlocked(source, destination)) {
      simulation.scheduleAt(drawArrivalNanos(), delivery);
    }
  }

  /** Returns the time at which {@code node} has processed one more frame. */
  private long enqueueFrame(SimulatedNode node) {
    return getProcessor(node).enqueueFrame(simulation.getNowNanos(), frameCostNanos);
  }

  private long drawContentionNanos(SimulatedNode node) {
    double meanNanos = contentionDelayNanos * getProcessor(node).getContentionFactor();
    return meanNanos == 0 ? 0 : (long) (meanNanos * random.nextExponential());
  }

  private long drawJitterNanos(SimulatedNode node) {
    long meanNanos = jitterNanosByNodeIndex.getOrDefault(node.getIndex(), 0L);
    return meanNanos == 0 ? 0 : (long) (meanNanos * random.nextExponential());
  }

  private FrameProcessor getProcessor(SimulatedNode node) {
    return processorsByNodeIndex.computeIfAbsent(node.getIndex(), _ -> new FrameProcessor());
  }

  private boolean isBlocked(SimulatedNode source, SimulatedNode destination) {
    return getBlockedDestinations(source).get(destination.getIndex());
  }

  private BitSet getBlockedDestinations(SimulatedNode source) {
    while (blockedDestinationsBySource.size() <= source.getIndex()) {
      blockedDestinationsBySource.add(new BitSet());
    }
    return blockedDestinationsBySource.get(source.getIndex());
  }

  private boolean drawOutcome(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  private long drawArrivalNanos() {
    return simulation.getNowNanos()
        + 1_000 * random.nextLong(conditions.minDelayMicros(), conditions.maxDelayMicros() + 1);
  }

  /** Cubing makes most delays short and a few long. */
  private long drawDelayNanos(long maxDelayMicros) {
    double fraction = random.nextDouble();
    return (long) (fraction * fraction * fraction * maxDelayMicros * 1_000);
  }
}
