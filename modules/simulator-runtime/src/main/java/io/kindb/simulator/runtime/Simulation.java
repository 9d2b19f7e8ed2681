package io.kindb.simulator.runtime;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Virtual time and the queue of events. Time advances only between events. An exception that
 * escapes a simulated task is thrown to the caller of the run method.
 *
 * <p>Between runs, a test may call any loop's objects directly, as if it were on that loop.
 */
public final class Simulation {
  private static final long DEFAULT_TIMEOUT_MILLIS = 300_000;
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final long seed;
  private final SplittableRandom random;
  private final SimulatedNetwork network;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private CallObserver callObserver = (_, _, _, _) -> {};
  private BiConsumer<String, RuntimeException> defectListener = Simulation::throwDefect;
  private ToLongBiFunction<SimulatedNode, Object> callDelay = (_, _) -> 0;
  private ToLongFunction<Object> sendDelay = _ -> 0;
  private Function<Object, @Nullable Object> callOverride = _ -> null;
  private boolean isPacingForced;
  private long nowNanos;
  private boolean arePeerMarksIgnored;
  private long scheduledEventCount;
  private long traceHash;

  public Simulation(long seed) {
    this.seed = seed;
    this.random = new SplittableRandom(seed);
    this.network = new SimulatedNetwork(this, random.split());
  }

  /** Adds a machine with an empty disk. It runs nothing until {@link SimulatedNode#start}. */
  public SimulatedNode addNode(int loopCount) {
    var node = new SimulatedNode(this, nodes.size(), loopCount, random.split());
    nodes.add(node);
    return node;
  }

  public List<SimulatedNode> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /**
   * Makes the nodes delay frames and use standby followers, as those of a large, busy cluster do.
   */
  public void setPacingForced(boolean isForced) {
    isPacingForced = isForced;
  }

  boolean isPacingForced() {
    return isPacingForced;
  }

  /**
   * Makes every rollback silent: no node discards its store because a peer has seen a later one.
   */
  public void ignorePeerMarks() {
    arePeerMarksIgnored = true;
  }

  boolean arePeerMarksIgnored() {
    return arePeerMarksIgnored;
  }

  public void setCallObserver(CallObserver observer) {
    callObserver = observer;
  }

  /** Replaces the failure of the simulation at {@link EventLoop#reportDefect}. */
  public void setDefectListener(BiConsumer<String, RuntimeException> listener) {
    defectListener = listener;
  }

  public void addCallObserver(CallObserver observer) {
    CallObserver earlier = callObserver;
    callObserver =
        (server, sourceNodeId, request, response) -> {
          earlier.observeCall(server, sourceNodeId, request, response);
          observer.observeCall(server, sourceNodeId, request, response);
        };
  }

  /** Makes nodes handle each request only after the milliseconds that {@code delay} returns. */
  public void setCallDelay(ToLongFunction<Object> delay) {
    callDelay = (_, request) -> delay.applyAsLong(request);
  }

  /** As {@link #setCallDelay}, for a delay that depends on the server. */
  public void setCallDelayByServer(ToLongBiFunction<SimulatedNode, Object> delay) {
    callDelay = delay;
  }

  /** As {@link #setCallDelay}, but on the sender, whose clock then reaches the server later too. */
  public void setSendDelay(ToLongFunction<Object> delay) {
    sendDelay = delay;
  }

  /**
   * Makes nodes answer a request with the result of {@code override} instead of handling it, unless
   * that is null.
   */
  public void setCallOverride(Function<Object, @Nullable Object> override) {
    callOverride = override;
  }

  @Nullable Object findCallOverride(Object request) {
    return callOverride.apply(request);
  }

  public long getSeed() {
    return seed;
  }

  /** Returns the random source for a test's own choices. */
  public RandomGenerator getRandom() {
    return random;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  public long getNowMillis() {
    return nowNanos / NANOS_PER_MILLI;
  }

  /** Returns a hash of every event's time and every frame's content, to detect nondeterminism. */
  public long getTraceHash() {
    return traceHash;
  }

  /** Includes {@code value} in the trace hash. */
  public void recordTrace(long value) {
    traceHash = Long.rotateLeft((traceHash ^ value) * 0x9E3779B97F4A7C15L, 29);
  }

  /** Runs {@code task} outside every node after {@code delayMillis}. */
  public EventLoop.Timer schedule(long delayMillis, Runnable task) {
    return scheduleAt(
        nowNanos + Math.clamp(delayMillis, 0, Integer.MAX_VALUE) * NANOS_PER_MILLI, task);
  }

  public void runFor(long durationMillis) {
    tryRunUntil(() -> false, durationMillis);
  }

  /** Like {@link #runUntil(BooleanSupplier, long)}, with a timeout of five virtual minutes. */
  public void runUntil(BooleanSupplier condition) {
    runUntil(condition, DEFAULT_TIMEOUT_MILLIS);
  }

  /** Runs until {@code condition} holds, and throws an {@link AssertionError} on a timeout. */
  public void runUntil(BooleanSupplier condition, long timeoutMillis) {
    checkInvariant(
        tryRunUntil(condition, timeoutMillis),
        "the condition does not hold after timeoutMillis=%d with seed=%d",
        timeoutMillis,
        seed);
  }

  /** Tests {@code condition} after every event. Returns false on a timeout. */
  public boolean tryRunUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineNanos = nowNanos + timeoutMillis * NANOS_PER_MILLI;
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos > deadlineNanos) {
        nowNanos = deadlineNanos;
        return condition.getAsBoolean();
      }
      events.remove();
      nowNanos = event.timeNanos;
      recordTrace(nowNanos);
      event.task.run();
    }
    return true;
  }

  /** Runs until {@code promise} is done, then returns its value or throws its failure. */
  public <T> T await(Promise<T> promise) {
    runUntil(promise::isDone);
    return promise.getValue();
  }

  BiConsumer<String, RuntimeException> getDefectListener() {
    return defectListener;
  }

  private static void throwDefect(String activity, RuntimeException defect) {
    throw new AssertionError("defect in %s: %s".formatted(activity, defect), defect);
  }

  long drawSendDelayMillis(Object request) {
    return sendDelay.applyAsLong(request);
  }

  long drawCallDelayMillis(SimulatedNode server, Object request) {
    return callDelay.applyAsLong(server, request);
  }

  CallObserver getCallObserver() {
    return callObserver;
  }

  /** Schedules a timer of {@code owner}, which {@link #cancelTimers} covers. */
  void scheduleTimer(SimulatedProcess owner, long delayMillis, Runnable task) {
    ((Event) schedule(delayMillis, task)).owner = owner;
  }

  /** A pending timer would keep all the memory of a stopped process. */
  void cancelTimers(SimulatedProcess owner) {
    for (Event event : events) {
      if (owner.equals(event.owner)) {
        event.cancel();
      }
    }
  }

  EventLoop.Timer scheduleAt(long timeNanos, Runnable task) {
    var event = new Event(timeNanos, scheduledEventCount++, task);
    events.add(event);
    return event;
  }

  private static final class Event implements Comparable<Event>, EventLoop.Timer {
    private final long timeNanos;
    private final long sequence;
    private Runnable task;
    private @Nullable SimulatedProcess owner;

    Event(long timeNanos, long sequence, Runnable task) {
      this.timeNanos = timeNanos;
      this.sequence = sequence;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = () -> {};
      owner = null;
    }

    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }
}
